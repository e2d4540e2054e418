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
	same := func(a, b string) bool { return a == b || sameNumber(a, b) }
	return same(p.account, r.account) && same(p.requestID, r.requestID)
}

// err names the lines that were found, if there are any.
func (s *repeats) err() error {
	if len(s.found) == 0 {
		return nil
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
	return errors.New(text.String() + "A spreadsheet changes names that look like numbers or dates: export the file again, with those columns as text. " +
		"If a line is a new " + s.noun + ", send it by itself with --request-id, and then run this again. If all are, give --allow-lookalikes")
}
