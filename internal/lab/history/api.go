package history

import (
	"cmp"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// RecordOf converts a record from the API, whose numbers the enums here share.
func RecordOf(r *homewardv1.Record) Record {
	return Record{
		Key:       Key{r.GetMarket(), r.GetAccount(), r.GetRequestId(), kindOf(r.GetKind())},
		Position:  r.GetPosition(),
		Epoch:     r.GetEpoch(),
		Outcome:   Outcome(r.GetOutcome()),
		Reason:    Reason(r.GetReason()),
		Bet:       betOf(r.GetBet()),
		Liability: r.GetLiability(),
		DecidedAt: r.GetDecidedAt().AsTime().UnixMicro(),
		Status:    Status(r.GetStatus()),
		Version:   r.GetVersion(),

		NotAfter: r.GetNotAfter().AsTime().UnixMicro(),
		Details:  detailsOf(r).Pack(),

		MarketVersion: r.GetMarketVersion(),
		Blanket:       r.GetBlanket(),
		BeginsStop:    r.GetBeginsStop(),
		EndsStop:      r.GetEndsStop(),
		AskedBy:       r.GetAskedBy(),
	}
}

// Take fills in the answer, from a result of the SDK that has no error.
func (e *Entry) Take(r client.Result) {
	e.Result = OK
	switch statement := e.Book().Statement; {
	case e.Op.Reads() && statement:
		e.View = AccountViewOf(r.Account)
	case e.Op.Reads():
		e.View = ViewOf(r.Reading)
	case statement:
		e.Record, e.DurableIn = LineOf(r.Entry.Entry), SitesOf(r.Entry.DurableIn)
	default:
		e.Record, e.DurableIn = RecordOf(r.Receipt.Record), SitesOf(r.Receipt.DurableIn)
	}
}

func betOf(b *homewardv1.Bet) Bet {
	return Bet{b.GetSelection(), Side(b.GetSide()), b.GetPrice(), b.GetStake()}
}

func kindOf(kind homewardv1.RecordKind) Kind {
	if kind <= homewardv1.RecordKind_RECORD_KIND_CHANGE {
		return 0
	}
	return Kind(kind)
}

func detailsOf(r *homewardv1.Record) Details {
	d := Details{
		Ref: r.GetRef(), BetRequestID: cmp.Or(r.GetBetRequestId(), r.GetPayoutRequestId()), Amount: r.GetAmount(), Remaining: r.GetRemaining(),
		Cause: uint8(r.GetCause()), WholeMarket: r.GetWholeMarket(),
	}
	if all := r.GetRules(); all != nil {
		d.Rules = &Rules{all.Selections, nil, all.MinStake, all.MaxStake, all.MaxLiability}
		d.FundedOnly = all.FundedOnly
	} else if a := r.GetAmendment(); a != nil {
		d.Rules = &Rules{a.Selections, a.RemovedSelections, limitOf(a.MinStake), limitOf(a.MaxStake), limitOf(a.MaxLiability)}
	}
	return d
}

func limitOf(given *int64) int64 {
	if given == nil {
		return Unchanged
	}
	return *given
}

// ViewOf converts the answer to a read, leaving out its page of records.
func ViewOf(r *homewardv1.ReadMarketResponse) View {
	return View{
		Status:        Status(r.GetStatus()),
		Version:       r.GetVersion(),
		Escrow:        r.GetEscrow(),
		Funds:         r.GetFundedEscrow(),
		Epoch:         r.GetEpoch(),
		Position:      r.GetPosition(),
		Authoritative: r.GetAuthoritative(),
		ServedBy:      r.GetServedBy(),
	}
}
