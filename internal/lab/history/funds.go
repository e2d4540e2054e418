package history

import (
	"cmp"
	"strings"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Book names a market's ledger, or a funded account's statement. The two may share a name.
type Book struct {
	Name      string
	Statement bool
}

// Book returns the book that answers a request with this key.
func (k Key) Book() Book {
	if k.Kind == KindEntry {
		return Book{Name: k.Account, Statement: true}
	}
	return Book{Name: k.Market}
}

// Funded reports whether the cluster holds an account's money.
func Funded(account string) bool {
	return strings.HasPrefix(account, "north.") || strings.HasPrefix(account, "south.")
}

// Line says what kind of entry a statement's record is. It is zero for a market's record.
type Line uint8

// The kinds of entry. The numbers are the API's.
const (
	Deposited Line = iota + 1
	Withdrawn
	Debit
	Refund
	Credit
	StatusChanged
	Claimed  // By a resolve, before any other request for its key.
	Reversed // A payout was taken back.
	LimitChanged
)

func (l Line) String() string {
	return name(l, "record", "deposit", "withdrawal", "debit", "refund", "credit", "change of status", "resolve", "reversal", "change of limit")
}

// LineOf converts an entry of a statement. A debit or a credit gets the key of its market's record.
func LineOf(e *homewardv1.Entry) Record {
	key := Key{e.GetMarket(), e.GetAccount(), e.GetRequestId(), kindOf(e.GetRecordKind())}
	if key.Market == "" {
		key.Kind = KindEntry
	} else if Line(e.GetKind()) == Refund {
		key.Kind = KindRefund
	}
	rec := Record{
		Key:       key,
		Line:      Line(e.GetKind()),
		Position:  e.GetPosition(),
		Epoch:     e.GetEpoch(),
		Outcome:   Outcome(e.GetOutcome()),
		Reason:    Reason(e.GetReason()),
		Bet:       betOf(e.GetBet()),
		Amount:    e.GetAmount(),
		Balance:   e.GetBalance() - e.GetDebt(),
		DecidedAt: e.GetDecidedAt().AsTime().UnixMicro(),
		Status:    accountStatusOf(e.GetStatus()),
		Version:   e.GetVersion(),

		NotAfter: e.GetNotAfter().AsTime().UnixMicro(),
		Details:  Details{Ref: e.GetRef(), BetRequestID: cmp.Or(e.GetBetRequestId(), e.GetPayoutRequestId()), Cause: uint8(e.GetCause())}.Pack(),

		MarketVersion: max(e.GetMarketVersion(), e.GetAccountVersion()),
		BeginsStop:    e.GetBeginsStop(),
		EndsStop:      e.GetEndsStop(),
		AskedBy:       e.GetAskedBy(),
	}
	if change := e.GetLimit(); change != nil {
		limit := Limit{uint8(change.Kind), uint8(change.Period), Lifted}
		if change.Amount != nil {
			limit.Amount = *change.Amount
		}
		rec.Details = Details{Limit: limit, AppliesAt: change.AppliesAt.AsTime().UnixMicro()}.Pack()
	}
	return rec
}

func accountStatusOf(s homewardv1.AccountStatus) Status {
	switch s {
	case homewardv1.AccountStatus_ACCOUNT_STATUS_FROZEN:
		return Frozen
	case homewardv1.AccountStatus_ACCOUNT_STATUS_EXCLUDED:
		return Excluded
	}
	return Status(s)
}

// AccountViewOf converts the answer to a read of an account, leaving out its page of entries.
func AccountViewOf(r *homewardv1.ReadAccountResponse) View {
	return View{
		Status:        accountStatusOf(r.GetStatus()),
		Version:       r.GetVersion(),
		Funds:         r.GetBalance() - r.GetDebt(),
		Held:          r.GetHeld(),
		Epoch:         r.GetEpoch(),
		Position:      r.GetPosition(),
		Authoritative: r.GetAuthoritative(),
		ServedBy:      r.GetServedBy(),
	}
}
