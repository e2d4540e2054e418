package history

import (
	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// RecordOf converts a record from the API, whose numbers the enums here share.
func RecordOf(r *homewardv1.Record) Record {
	bet := r.GetBet()
	return Record{
		Key:       Key{r.GetMarket(), r.GetAccount(), r.GetRequestId(), kindOf(r)},
		Position:  r.GetPosition(),
		Epoch:     r.GetEpoch(),
		Outcome:   Outcome(r.GetOutcome()),
		Reason:    Reason(r.GetReason()),
		Bet:       Bet{bet.GetSelection(), Side(bet.GetSide()), bet.GetPrice(), bet.GetStake()},
		Liability: r.GetLiability(),
		DecidedAt: r.GetDecidedAt().AsTime().UnixMicro(),
		Status:    Status(r.GetStatus()),
		Version:   r.GetVersion(),

		NotAfter: r.GetNotAfter().AsTime().UnixMicro(),
		Details:  detailsOf(r).Pack(),

		MarketVersion: r.GetMarketVersion(),
		Blanket:       r.GetBlanket(),
		AskedBy:       r.GetAskedBy(),
	}
}

func kindOf(r *homewardv1.Record) Kind {
	if r.GetKind() <= homewardv1.RecordKind_RECORD_KIND_CHANGE {
		return 0
	}
	return Kind(r.GetKind())
}

func detailsOf(r *homewardv1.Record) Details {
	d := Details{
		Ref: r.GetRef(), BetRequestID: r.GetBetRequestId(), Amount: r.GetAmount(), Remaining: r.GetRemaining(),
		Cause: uint8(r.GetCause()), WholeMarket: r.GetWholeMarket(),
	}
	if all := r.GetRules(); all != nil {
		d.Rules = &Rules{all.Selections, nil, all.MinStake, all.MaxStake, all.MaxLiability}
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
		Epoch:         r.GetEpoch(),
		Position:      r.GetPosition(),
		Authoritative: r.GetAuthoritative(),
		ServedBy:      r.GetServedBy(),
	}
}
