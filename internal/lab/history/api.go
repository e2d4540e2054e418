package history

import (
	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// RecordOf converts a record from the API, whose numbers the enums here share.
func RecordOf(r *homewardv1.Record) Record {
	kind := OnMarket
	if r.GetPayout() {
		kind = Payout
	}
	return Record{
		Kind:      kind,
		Key:       Key{r.GetMarket(), r.GetAccount(), r.GetRequestId()},
		Position:  r.GetPosition(),
		Epoch:     r.GetEpoch(),
		Outcome:   Outcome(r.GetOutcome()),
		Reason:    Reason(r.GetReason()),
		Bet:       betOf(r.GetBet()),
		Amount:    r.GetAmount(),
		Liability: r.GetLiability(),
		DecidedAt: r.GetDecidedAt().AsTime().UnixMicro(),
		Status:    Status(r.GetStatus()),
		Version:   r.GetVersion(),

		MarketVersion: r.GetMarketVersion(),
		Blanket:       r.GetBlanket(),
		AskedBy:       r.GetAskedBy(),
	}
}

// EntryOf converts an entry of a statement.
func EntryOf(e *homewardv1.Entry) Record {
	return Record{
		Kind:      Kind(e.GetKind()),
		Key:       Key{e.GetMarket(), e.GetAccount(), e.GetRequestId()},
		Position:  e.GetPosition(),
		Epoch:     e.GetEpoch(),
		Outcome:   Outcome(e.GetOutcome()),
		Reason:    Reason(e.GetReason()),
		Bet:       betOf(e.GetBet()),
		Amount:    e.GetAmount(),
		Balance:   e.GetBalance(),
		DecidedAt: e.GetDecidedAt().AsTime().UnixMicro(),
		Status:    accountStatusOf(e.GetStatus()),
		Version:   e.GetVersion(),

		MarketVersion: e.GetAccountVersion(),
		AskedBy:       e.GetAskedBy(),
	}
}

func betOf(b *homewardv1.Bet) Bet {
	return Bet{b.GetSelection(), Side(b.GetSide()), b.GetPrice(), b.GetStake()}
}

func accountStatusOf(s homewardv1.AccountStatus) Status {
	if s == homewardv1.AccountStatus_ACCOUNT_STATUS_FROZEN {
		return Frozen
	}
	return Status(s)
}

// AccountViewOf converts the answer to a read of an account, leaving out its page of entries.
func AccountViewOf(r *homewardv1.ReadAccountResponse) View {
	return View{
		Status:        accountStatusOf(r.GetStatus()),
		Version:       r.GetVersion(),
		Balance:       r.GetBalance(),
		Held:          r.GetHeld(),
		Epoch:         r.GetEpoch(),
		Position:      r.GetPosition(),
		Authoritative: r.GetAuthoritative(),
		ServedBy:      r.GetServedBy(),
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
		e.Record = EntryOf(r.Entry.Entry)
		e.DurableIn = SitesOf(r.Entry.DurableIn)
	default:
		e.Record = RecordOf(r.Receipt.Record)
		e.DurableIn = SitesOf(r.Receipt.DurableIn)
	}
}

// Resolver returns the op, and the SDK's request, that resolve the slot of a client's write.
func (s Slot) Resolver() (Op, client.Resolve) {
	request := client.Resolve{Market: s.Market, Account: s.Account, RequestID: s.RequestID}
	switch s.Space {
	case OnMarket:
		return Resolve, request
	case Payout:
		request.Kind = client.PayoutKey
		return ResolvePayout, request
	}
	request.Kind = client.EntryKey
	return ResolveEntry, request
}

// ViewOf converts the answer to a read, leaving out its page of records.
func ViewOf(r *homewardv1.ReadMarketResponse) View {
	return View{
		Status:        Status(r.GetStatus()),
		Version:       r.GetVersion(),
		Escrow:        r.GetEscrow(),
		FundedEscrow:  r.GetFundedEscrow(),
		Epoch:         r.GetEpoch(),
		Position:      r.GetPosition(),
		Authoritative: r.GetAuthoritative(),
		ServedBy:      r.GetServedBy(),
	}
}
