package payments

import (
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
	// The unpaid lines, as places in rows. The last two have only those whose account a spreadsheet may have written.
	byAccount map[string][]int
	byNumber  map[number][]int
	byAmount  map[amountTo][]int

	found map[int]payment
}

// amountTo is an amount, and whether its account is a number.
type amountTo struct {
	amount   int64
	numbered bool
}

// findRepeats must wait until the lines that are paid have been marked.
func (f *file) findRepeats() *repeats {
	s := &repeats{f, map[string][]int{}, map[number][]int{}, map[amountTo][]int{}, map[int]payment{}}
	for i, r := range f.rows {
		if r.paid || f.AllowLookalikes {
			continue
		}
		if mayBeSaved(r.requestID) {
			s.byAccount[r.account] = append(s.byAccount[r.account], i)
		}
		if mayBeSaved(r.account) {
			n, numbered := parseNumber(r.account)
			to := amountTo{r.amount, numbered}
			if s.byAmount[to] = append(s.byAmount[to], i); numbered {
				s.byNumber[n] = append(s.byNumber[n], i)
			}
		}
	}
	return s
}

// compare holds one of the ledger's payments against the unpaid lines.
func (s *repeats) compare(p payment) {
	if _, inFile := s.byKey[p.key]; inFile { // A file that has both names has kept them apart.
		return
	}
	candidates := [][]int{s.byAccount[p.account]}
	if n, numbered := parseNumber(p.account); numbered {
		for _, rounded := range n.roundings() {
			candidates = append(candidates, s.byNumber[rounded])
		}
		candidates = append(candidates, s.byAmount[amountTo{p.amount, false}])
	} else if isValue(p.account) {
		candidates = append(candidates, s.byAmount[amountTo{p.amount, false}], s.byAmount[amountTo{p.amount, true}])
	}
	for _, places := range candidates {
		for _, i := range places {
			if len(s.found) > maxNamed {
				return
			} else if s.rows[i].mayRepeat(p) {
				s.found[i] = p
			}
		}
	}
}

func (r row) mayRepeat(p payment) bool {
	if r.amount == p.amount {
		return mayBecome(p.account, r.account) && mayBecome(p.requestID, r.requestID)
	}
	// The file may have been opened to correct this very amount.
	return sameValue(p.account, r.account) && sameValue(p.requestID, r.requestID)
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
				r.line, r.requestID, shownDigits, f.noun, f.remedy())
		}
	}
	return err
}

// err names the lines that were found, or else one that the file itself puts in doubt.
func (s *repeats) err() error {
	if len(s.found) == 0 {
		return s.checkRounding()
	}
	var text strings.Builder
	for _, i := range slices.Sorted(maps.Keys(s.found)) {
		r, p := s.rows[i], s.found[i]
		fmt.Fprintf(&text, "line %d: %d to %s under the request id %s may repeat the %s of %d to %s under %s\n",
			r.line, r.amount, r.account, r.requestID, s.noun, p.amount, p.account, p.requestID)
	}
	if len(s.found) > maxNamed {
		text.WriteString("There may be more such lines. ")
	}
	return errors.New(text.String() + s.remedy())
}

func (f *file) remedy() string {
	return "A spreadsheet changes names that look like numbers or dates: export the file again, with those columns as text. " +
		"If a line is a new " + f.noun + ", send it by itself with --request-id, and then run this again. If all are, give --allow-lookalikes"
}
