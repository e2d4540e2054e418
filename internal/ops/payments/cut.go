package payments

import (
	"fmt"
	"strings"
)

// Many ordinary files have no last line end, so that alone does not show that the last field is cut off. But a name
// that is cut is a new key, and the whole file would pay that line again. These checks look for a sign of the whole name.

// last returns the file's last line.
func (f *file) last() row { return f.rows[len(f.rows)-1] }

func (f *file) mayBeCut(sign string) error {
	return fmt.Errorf("line %d: it has no line end, and %s, so it may be cut off: check that, and end the line", f.last().line, sign)
}

func isStartOf(whole, part string) bool { return whole != part && strings.HasPrefix(whole, part) }

// checkLastID refuses a request id that stops short of the form which all the others have, as win-1 does after win-10 and win-11.
func (f *file) checkLastID() error {
	if f.unended != "request_id" || len(f.rows) < 3 {
		return nil
	}
	for _, r := range f.rows[:len(f.rows)-1] {
		if !isStartOf(layout(r.requestID), layout(f.last().requestID)) {
			return nil
		}
	}
	return f.mayBeCut("its request id is shorter than all the others")
}

// checkLastAgainst refuses a last line that is the start of a payment which the ledger has and the file lacks.
func (f *file) checkLastAgainst(p payment) error {
	r := f.last()
	cutID := f.unended == "request_id" && p.account == r.account && isStartOf(p.requestID, r.requestID)
	cutAccount := f.unended == "account" && p.requestID == r.requestID && isStartOf(p.account, r.account)
	if r.paid || r.amount != p.amount || !cutID && !cutAccount {
		return nil
	}
	return f.mayBeCut(fmt.Sprintf("%s has been paid as much under %s", p.account, p.requestID))
}

// checkLastAccount refuses an account with no bet that is the start of a bettor's.
func (f *file) checkLastAccount(bettors map[string]bool) error {
	r := f.last()
	if f.unended != "account" || r.paid || bettors[r.account] {
		return nil
	}
	for bettor := range bettors {
		if isStartOf(bettor, r.account) {
			return f.mayBeCut(fmt.Sprintf("%s has no bet on this market, while %s has", r.account, bettor))
		}
	}
	return nil
}
