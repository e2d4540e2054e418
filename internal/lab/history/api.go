package history

import (
	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// RecordOf converts a record from the API, whose numbers the enums here share.
func RecordOf(r *homewardv1.Record) Record {
	bet := r.GetBet()
	return Record{
		Key:       Key{r.GetMarket(), r.GetAccount(), r.GetRequestId()},
		Position:  r.GetPosition(),
		Epoch:     r.GetEpoch(),
		Outcome:   Outcome(r.GetOutcome()),
		Reason:    Reason(r.GetReason()),
		Bet:       Bet{bet.GetSelection(), Side(bet.GetSide()), bet.GetPrice(), bet.GetStake()},
		Liability: r.GetLiability(),
		DecidedAt: r.GetDecidedAt().AsTime().UnixMicro(),
		Status:    Status(r.GetStatus()),
		Version:   r.GetVersion(),

		MarketVersion: r.GetMarketVersion(),
		Blanket:       r.GetBlanket(),
		AskedBy:       r.GetAskedBy(),
	}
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
