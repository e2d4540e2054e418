package payments

import (
	"cmp"
	"fmt"
)

// Line is a request in a file of another form, or one in the ledger, which has no Number.
type Line struct {
	Number             int
	Account, RequestID string
	Amount             int64
	Made               bool // The ledger has its key.
}

// MayBeSaved reports whether a name could be what a spreadsheet has made of another.
func MayBeSaved(name string) bool { return mayBeSaved(name) }

func fileOf(lines []Line) *file {
	f := &file{noun: "request", byKey: map[key]int{}, remedy: exportAsText + "If these are the true names, give --allow-lookalikes"}
	for i, l := range lines {
		r := row{key{l.Account, l.RequestID}, l.Amount, l.Number, l.Made}
		f.byKey[r.key], f.rows = i, append(f.rows, r)
	}
	return f
}

// CheckRepeats holds lines of one kind, and of one market or account, against what the ledger has accepted there, as is done for a file of payments.
// bettors are the accounts that have a bet on that market.
func CheckRepeats(lines, accepted []Line, bettors map[string]bool) error {
	search := fileOf(lines).findRepeats(bettors)
	for _, l := range accepted {
		search.compare(payment{key{l.Account, l.RequestID}, l.Amount})
	}
	return cmp.Or(search.checkBettors(), search.named())
}

// CheckLost refuses a lost request whose names show a spreadsheet's hand. The ledger has nothing to compare it with, and its sender may still retry it.
func CheckLost(lines []Line) error {
	f := fileOf(lines)
	for _, r := range f.rows {
		for _, name := range []string{r.account, r.requestID} {
			if !r.paid && spreadsheetsOwn.MatchString(name) {
				return fmt.Errorf("line %d: %s is how a spreadsheet writes a date or a truth value, so the request could be made again under its true name\n%s", r.line, name, f.remedy)
			}
		}
	}
	return f.checkRounding()
}
