package payments

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxNamed bounds the lines that one error names.
const maxNamed = 20

// payment is an accepted payout or deposit that the ledger holds.
type payment struct {
	key
	amount int64
}

// repeats finds the lines that may have been paid under another key. Nothing in a file shows that a spreadsheet has changed
// a name. The ledger does: the line is new to it, and it has a payment like that line which no line of the file accounts for.
type repeats struct {
	*file
	bettors map[string]bool // The accounts that have a bet on the market, or at least those that read as values.

	// These hold the unpaid lines that have a name which a spreadsheet may have written.
	accounts, requestIDs nameIndex
	byAmount             map[amountTo][]int

	found map[int]payment
	cut   error // Why the last line may be cut off.
}

// amountTo is an amount, and whether its account is a number.
type amountTo struct {
	amount   int64
	numbered bool
}

// findRepeats must wait until the lines that are paid have been marked. It compares the file's lines with each other.
func (f *file) findRepeats(bettors map[string]bool) *repeats {
	s := &repeats{f, bettors, newNameIndex(), newNameIndex(), map[amountTo][]int{}, map[int]payment{}, nil}
	if f.AllowLookalikes {
		return s
	}
	var values []int
	for i, r := range f.rows {
		if mayBeSaved(r.account) || mayBeSaved(r.requestID) {
			if values = append(values, i); !r.paid {
				s.add(r, i)
			}
		}
	}
	s.findCopies(values)
	return s
}

func (s *repeats) add(r row, place int) {
	s.accounts.add(r.account, place)
	s.requestIDs.add(r.requestID, place)
	if mayBeSaved(r.account) {
		to := amountTo{r.amount, isNumber(r.account)}
		s.byAmount[to] = append(s.byAmount[to], place)
	}
}

// compare holds one of the ledger's payments against the unpaid lines. findCopies has done so for those that are in the file.
func (s *repeats) compare(p payment) {
	if _, inFile := s.byKey[p.key]; !inFile {
		s.note(p, s.mayPayAlike(p), row.mayRepeat)
		s.cut = cmp.Or(s.cut, s.checkLastAgainst(p))
	}
}

// mayPayAlike returns the unpaid lines whose account may be a payment's.
func (s *repeats) mayPayAlike(p payment) places {
	return slices.Concat(s.accounts.like(p.account), s.sameAmount(p))
}

// sameAmount leaves out numbered accounts if the payment's is one too, since the index has any that it could have become.
func (s *repeats) sameAmount(p payment) places {
	switch others := s.byAmount[amountTo{p.amount, false}]; {
	case isNumber(p.account):
		return places{others}
	case isValue(p.account):
		return places{others, s.byAmount[amountTo{p.amount, true}]}
	}
	return nil
}

func (s *repeats) note(p payment, candidates places, repeats func(row, payment) bool) {
	for _, list := range candidates {
		for _, i := range list {
			if len(s.found) > maxNamed {
				return
			} else if s.rows[i].key != p.key && repeats(s.rows[i], p) {
				s.found[i] = p
			}
		}
	}
}

func (r row) mayRepeat(p payment) bool {
	if r.amount == p.amount {
		return mayBecome(p.account, r.account) && mayBecome(p.requestID, r.requestID)
	}
	return r.hasValuesOf(p) // The file may have been opened to correct this very amount.
}

func (r row) hasValuesOf(p payment) bool {
	return sameValue(p.account, r.account) && sameValue(p.requestID, r.requestID)
}

// checkBettors refuses a line for an account with no bet, if a bettor's account is the same number or date. It may be somebody else's.
func (s *repeats) checkBettors() error {
	strangers := newNameIndex()
	for i, r := range s.rows {
		if !r.paid && !s.AllowLookalikes && !s.bettors[r.account] && mayBeSaved(r.account) {
			strangers.add(r.account, i)
		}
	}
	for bettor := range s.bettors {
		for _, i := range slices.Concat(strangers.like(bettor)...) {
			if r := s.rows[i]; sameValue(bettor, r.account) {
				return fmt.Errorf("line %d: account %s has no bet on this market, but %s has, and a spreadsheet saves that as %[2]s: format the column as text",
					r.line, r.account, bettor)
			}
		}
	}
	return nil
}

// shownDigits is how many digits of a long number a spreadsheet saves. It writes zeros for the rest.
const shownDigits = 15

// checkRounding refuses a file whose long request ids all look rounded. The ledger cannot show
// that before the file's first run, and a retry under a true id would then be paid as well.
func (f *file) checkRounding() (err error) {
	for _, r := range f.rows {
		switch n, _ := parseNumber(r.requestID); {
		case n.point <= shownDigits || len(r.requestID) < n.point: // Such as the hexadecimal 12345e78.
		case len(n.digits) > shownDigits:
			return nil
		case err == nil && !r.paid && !f.AllowLookalikes:
			err = fmt.Errorf("line %d: its request id %s has only zeros after %d digits, like every long one in the file, so the %s could be made again under its true id\n%s",
				r.line, r.requestID, shownDigits, f.noun, f.remedy)
		}
	}
	return err
}

// err names the lines that were found, or else one that the file itself puts in doubt.
func (s *repeats) err() error { return cmp.Or(s.cut, s.named(), s.checkRounding()) }

func (s *repeats) named() error {
	if len(s.found) == 0 {
		return nil
	}
	var text strings.Builder
	for _, i := range slices.Sorted(maps.Keys(s.found)) {
		r, p := s.rows[i], s.found[i]
		if r.amount == 0 { // It is a change of status, or a release of all that is left.
			fmt.Fprintf(&text, "line %d: the request id %s may repeat the %s under %s\n", r.line, r.requestID, s.noun, p.requestID)
			continue
		}
		fmt.Fprintf(&text, "line %d: %d to %s under the request id %s may repeat the %s of %d to %s under %s\n",
			r.line, r.amount, r.account, r.requestID, s.noun, p.amount, p.account, p.requestID)
	}
	if len(s.found) > maxNamed {
		text.WriteString("There may be more such lines. ")
	}
	return errors.New(text.String() + s.remedy)
}

const exportAsText = "A spreadsheet changes names that look like numbers or dates: export the file again, with those columns as text. "
