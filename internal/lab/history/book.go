package history

import "strings"

// Book names a market's ledger, or a funded account's statement. The two may share a name.
type Book struct {
	Name      string
	Statement bool
}

// Slot is the place in a book that one key holds for ever.
type Slot struct {
	Space Kind // OnMarket, Payout, Debit, Refund, Credit, or Deposited for all that a client writes on a statement.
	Key
}

// Kind says what a record is. Those of a statement have the numbers of the API.
type Kind uint8

// The kinds of record.
const (
	OnMarket Kind = iota // A bet, or a change to the market.
	Deposited
	Withdrawn
	Debit
	Refund
	Credit
	AccountChanged
	Claimed // By a resolve, before any other request for an account's key.
	Payout  // On the market.
)

func (k Kind) String() string {
	return name(k, "record", "deposit", "withdrawal", "debit", "refund", "credit", "change of status", "resolve", "payout")
}

// OnStatement reports whether the record is an entry of an account's statement.
func (k Kind) OnStatement() bool { return k != OnMarket && k != Payout }

func (k Kind) space() Kind {
	if k == Withdrawn || k == AccountChanged || k == Claimed {
		return Deposited
	}
	return k
}

// Funded reports whether the cluster holds an account's money.
func Funded(account string) bool {
	return strings.HasPrefix(account, "north.") || strings.HasPrefix(account, "south.")
}

// Slot returns the place that the record holds.
func (r *Record) Slot() Slot { return Slot{r.Kind.space(), r.Key} }

// Book returns the book that the record is in.
func (r *Record) Book() Book {
	if r.Kind.OnStatement() {
		return Book{Name: r.Account, Statement: true}
	}
	return Book{Name: r.Market}
}

// Slot returns the place of the record that answers a write.
func (e *Entry) Slot() Slot { return Slot{e.Op.Makes().space(), e.Key} }

// Book returns the book that answers the request.
func (e *Entry) Book() Book { return e.Op.BookOf(e.Key) }

// BookOf returns the book that answers such a request. A read that names no market is an account's.
func (op Op) BookOf(key Key) Book {
	if op.Makes().OnStatement() || op.Reads() && key.Market == "" {
		return Book{Name: key.Account, Statement: true}
	}
	return Book{Name: key.Market}
}

// Makes returns the kind of record that a write makes, if it is the first for its key.
func (op Op) Makes() Kind {
	switch op {
	case Deposit:
		return Deposited
	case Withdraw:
		return Withdrawn
	case Freeze, Unfreeze:
		return AccountChanged
	case ResolveEntry:
		return Claimed
	case PayOut, ResolvePayout:
		return Payout
	}
	return OnMarket
}
