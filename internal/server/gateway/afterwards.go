package gateway

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// This file has the methods for what happens after a bet is accepted: cancels, releases and payouts.

type receipt = connect.Response[pb.Receipt]

func (s betService) CancelBet(ctx context.Context, req *connect.Request[pb.CancelBetRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ResolveCancel(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ReleaseBet(ctx context.Context, req *connect.Request[pb.ReleaseBetRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ResolveRelease(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) PayOut(ctx context.Context, req *connect.Request[pb.PayOutRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) ResolvePayout(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) MoveFunds(ctx context.Context, conn *connect.BidiStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse]) error {
	return serveStream(ctx, s.Server, conn, betBatches{funds: true})
}

func encodeReceipt(a *shard.Answer) *pb.Receipt {
	return &pb.Receipt{Record: encodeRecord(&a.Record), DurableIn: siteNames[a.DurableIn]}
}

// resolverOf returns the method that resolves the keys of op's requests.
func resolverOf(op ledger.Op) *single {
	return singleOf(ledger.Resolve, func(r *ledger.Request, m *pb.ResolveRequest) error {
		return decodeLookup(r, ledger.Resolve, op, m)
	}, encodeReceipt)
}

// opOfKind returns the operation that makes an account's records of a kind.
func opOfKind(kind pb.RecordKind) (ledger.Op, error) {
	switch kind {
	case pb.RecordKind_RECORD_KIND_UNSPECIFIED, pb.RecordKind_RECORD_KIND_BET:
		return ledger.Place, nil
	case pb.RecordKind_RECORD_KIND_CANCEL:
		return ledger.Cancel, nil
	case pb.RecordKind_RECORD_KIND_RELEASE:
		return ledger.Release, nil
	case pb.RecordKind_RECORD_KIND_PAYOUT:
		return ledger.PayOut, nil
	}
	return ledger.Place, fmt.Errorf("kind is %v: use RECORD_KIND_BET, RECORD_KIND_CANCEL, RECORD_KIND_RELEASE or RECORD_KIND_PAYOUT", kind)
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

func decodeCancel(r *ledger.Request, m cancelling) error {
	*r = ledger.Request{Op: ledger.Cancel, Key: decodeKey(m, ledger.Cancel), BetRequestID: m.GetBetRequestId()}
	return r.Validate()
}

// decodeRelease takes the amount apart from the message, whose getter cannot tell zero from none.
func decodeRelease(r *ledger.Request, m releasing, amount *int64) error {
	cause := m.GetCause()
	*r = ledger.Request{Op: ledger.Release, Key: decodeKey(m, ledger.Release), BetRequestID: m.GetBetRequestId()}
	r.ReleaseTerms = ledger.ReleaseTerms{ReleaseCause: ledger.ReleaseCause(cause), WholeMarket: m.GetWholeMarket()}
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

func decodePayout(r *ledger.Request, m paying) error {
	*r = ledger.Request{Op: ledger.PayOut, Key: decodeKey(m, ledger.PayOut), Amount: m.GetAmount()}
	return r.Validate()
}
