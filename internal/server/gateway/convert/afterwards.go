package convert

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func EncodeReceipt(a *call.Answer) *pb.Receipt {
	return &pb.Receipt{Record: EncodeRecord(a.Record.Unpack()), DurableIn: SiteNames[a.DurableIn]}
}

// DecodeGet makes a GetRemaining, or else a Get. See needsOwner for why that is local.
func DecodeGet(r *schema.Request, m *pb.GetBetRequest) error {
	of, badKind := OpOfKind(m.Kind)
	if !m.WithRemaining {
		err := DecodeLookup(r, schema.Get, of, m)
		r.Local = true
		return cmp.Or(badKind, err)
	}
	if of != schema.Place && of != schema.PayOut {
		return fmt.Errorf("kind is %v, but only a bet or a payout has anything remaining: leave withRemaining out", m.Kind)
	}
	return cmp.Or(badKind, DecodeLookup(r, schema.GetRemaining, of, m))
}

// EncodeGot takes the answer to either.
func EncodeGot(a *call.Answer) *pb.GetBetResponse {
	if a.Reading != nil {
		return &pb.GetBetResponse{Record: EncodeRecord(&a.Reading.Records[0]), Remaining: a.Reading.Remaining}
	}
	return &pb.GetBetResponse{Record: EncodeRecord(a.Record.Unpack())}
}

// OpOfKind returns the operation that makes an account's records of a kind.
func OpOfKind(kind pb.RecordKind) (schema.Op, error) {
	switch kind {
	case pb.RecordKind_RECORD_KIND_UNSPECIFIED, pb.RecordKind_RECORD_KIND_BET:
		return schema.Place, nil
	case pb.RecordKind_RECORD_KIND_CANCEL:
		return schema.Cancel, nil
	case pb.RecordKind_RECORD_KIND_RELEASE:
		return schema.Release, nil
	case pb.RecordKind_RECORD_KIND_PAYOUT:
		return schema.PayOut, nil
	case pb.RecordKind_RECORD_KIND_REVERSAL:
		return schema.ReversePayout, nil
	}
	return schema.Place, fmt.Errorf("kind is %v: use RECORD_KIND_BET, RECORD_KIND_CANCEL, RECORD_KIND_RELEASE, RECORD_KIND_PAYOUT or RECORD_KIND_REVERSAL", kind)
}

// cancelling is a CancelBetRequest, or an item on a stream.
type cancelling interface {
	keyed
	GetBetRequestId() string
}

// releasing is a ReleaseBetRequest, or an item on a stream.
type releasing interface {
	cancelling
	GetCause() pb.ReleaseCause
	GetWholeMarket() bool
}

// paying is a PayOutRequest, or an item on a stream.
type paying interface {
	keyed
	GetAmount() int64
}

// reversing is a ReversePayoutRequest, or an item on a stream.
type reversing interface {
	keyed
	GetPayoutRequestId() string
}

func DecodeReversal(r *schema.Request, m reversing) error {
	*r = schema.Request{Op: schema.ReversePayout, Key: DecodeKey(m, schema.ReversePayout), BetRequestID: m.GetPayoutRequestId()}
	return cmp.Or(r.Validate(), SpareDepositsRota(r))
}

// SpareDepositsRota is for a settler's request that can use a payout's key, which there would forge a cashier's turn, or keep it from ending.
func SpareDepositsRota(r *schema.Request) error {
	if schema.IsOfDepositFiles(r.Market) {
		return fmt.Errorf("market %s is kept for the turns of files of deposits", r.Market)
	}
	return nil
}

func DecodeCancel(r *schema.Request, m cancelling) error {
	*r = schema.Request{Op: schema.Cancel, Key: DecodeKey(m, schema.Cancel), BetRequestID: m.GetBetRequestId()}
	return r.Validate()
}

// DecodeRelease takes the amount apart from the message, whose getter cannot tell zero from none.
func DecodeRelease(r *schema.Request, m releasing, amount *int64) error {
	cause := m.GetCause()
	*r = schema.Request{Op: schema.Release, Key: DecodeKey(m, schema.Release), BetRequestID: m.GetBetRequestId()}
	r.ReleaseTerms = schema.ReleaseTerms{ReleaseCause: schema.ReleaseCause(cause), WholeMarket: m.GetWholeMarket()}
	if cause < pb.ReleaseCause_RELEASE_CAUSE_CANCELLED || cause > pb.ReleaseCause_RELEASE_CAUSE_VOID {
		return fmt.Errorf("cause is %v: use RELEASE_CAUSE_CANCELLED, RELEASE_CAUSE_LAPSED or RELEASE_CAUSE_VOID", cause)
	}
	if amount != nil {
		if r.Amount = *amount; r.Amount == 0 {
			return errors.New("amount is 0: give a positive one, or leave it out to release all that is left")
		}
	}
	return r.Validate()
}

func DecodePayout(r *schema.Request, m paying) error {
	*r = schema.Request{Op: schema.PayOut, Key: DecodeKey(m, schema.PayOut), Amount: m.GetAmount()}
	return cmp.Or(r.Validate(), SpareDepositsRota(r))
}
