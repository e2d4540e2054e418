// Package payments makes the payouts or the deposits that a file lists.
//
// Neither is ever undone. So the whole file is checked before anything is sent.
// It is held in memory meanwhile, at about 450 bytes a line.
package payments

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
)

// Header names a file's columns.
const Header = "account,request_id,amount"

// Options say what a file cannot.
type Options struct {
	// Total is what the file's maker says that the amounts add up to. Nothing else shows that it has lost or gained lines or digits.
	Total int64
	// Others is the sum of the payments that the file does not explain, and that the user vouches for: see [Doubts].
	Others int64
	Queueing
}

// file is the valid lines of a file, no two of which have the same key.
type file struct {
	Options
	noun  string // What each line is.
	rows  []row
	byKey map[key]int // Places in rows.
}

type key struct{ account, requestID string }

type row struct {
	key
	amount int64
	line   int
	paid   bool // By an earlier run, or else rejected by it. Either way, it can repeat no payment.
}

// readFile reads a file as a spreadsheet saves it. An error names its line.
func readFile(from io.Reader, noun string, options Options, validate func(r row, markets []string) error) (file, error) {
	f, total := file{Options: options, noun: noun, byKey: map[key]int{}}, int64(0)
	var unended string // The column in which the file ends, if it has no last line end.
	table := input.Table{
		Columns:  strings.Split(Header, ","),
		Optional: []string{"market", "market_id", "kind", "outcome"}, // These could say that a line must not be paid.
		Figure:   "amount",
		Unended:  func(column string) { unended = column },
	}
	err := table.EachRow(from, func(line int, fields []string) (err error) {
		if err := checkLabels(noun, fields[5], fields[6]); err != nil {
			return err
		}
		r := row{key: key{fields[0], fields[1]}, line: line}
		if r.amount, err = ParseAmount(fields[2]); err != nil {
			return err
		}
		if err := validate(r, fields[3:5]); err != nil {
			return err
		}
		// The cluster would take the second for a retry of the first, and the account would be paid too little.
		if first, repeated := f.byKey[r.key]; repeated {
			return fmt.Errorf("it has the account and request id of line %d: give each its own request id", f.rows[first].line)
		}
		if r.amount > math.MaxInt64-total {
			return errors.New("the amounts up to here are more than any ledger can hold")
		}
		total += r.amount
		f.byKey[r.key], f.rows = len(f.rows), append(f.rows, r)
		return nil
	})
	if err != nil {
		return f, err
	} else if len(f.rows) == 0 {
		return f, fmt.Errorf("it has no %s below its header", noun)
	}
	// No error gives the file's own sum. Copied to --total, it would vouch for the very damage that it shows.
	switch last := f.rows[len(f.rows)-1].line; {
	case total < f.Total:
		err = fmt.Errorf("line %d: the file ends here, and its amounts add up to less than --total %d, so it may be cut off: get it again from its maker", last, f.Total)
	case total > f.Total:
		err = fmt.Errorf("line %d: the file ends here, and its amounts add up to more than --total %d, so it may have a line twice: get it again from its maker", last, f.Total)
	case unended != "" && unended != "amount": // A name that is cut is a new key, and the whole file would pay that line again.
		err = fmt.Errorf("line %d: it has no line end, and no total vouches for its %s, so it may be cut off: check that, and end the line", last, unended)
	}
	return f, err
}

func (f *file) allRows() (rows []*row) {
	for i := range f.rows {
		rows = append(rows, &f.rows[i])
	}
	return rows
}

// savedRows returns the lines that have a name which a spreadsheet may have written.
func (f *file) savedRows() []*row {
	return slices.DeleteFunc(f.allRows(), func(r *row) bool { return !MayBeSaved(r.account) && !MayBeSaved(r.requestID) })
}

// checkLabels refuses a line that calls itself something else in the ledger's own words, as a debit or a
// rejected payout in an export does. Any other words, such as "commission" or "won", are the user's own.
func checkLabels(noun, kind, outcome string) error {
	isOther := func(label, want, prefix string, names map[string]int32) bool {
		label = strings.TrimPrefix(strings.ToUpper(label), prefix)
		return names[prefix+label] != 0 && !strings.EqualFold(label, want)
	}
	if isOther(kind, noun, "RECORD_KIND_", pb.RecordKind_value) || isOther(kind, noun, "ENTRY_KIND_", pb.EntryKind_value) {
		return fmt.Errorf("its kind is %s, and it would be made as a %s: leave the line out", kind, noun)
	}
	if isOther(outcome, "accepted", "OUTCOME_", pb.Outcome_value) {
		return fmt.Errorf("its outcome is %s, and it would be paid all the same: leave the line out", outcome)
	}
	return nil
}

// ParseAmount reads a positive amount of minor units. It takes only digits: 12.00 and 1,250 may each be meant in two ways.
func ParseAmount(text string) (int64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	switch {
	case err != nil:
		return 0, fmt.Errorf("amount %.40q is not valid: give whole minor units, in digits only, such as 125000 for 1,250.00", text)
	case amount == 0:
		return 0, errors.New("amount is 0: leave out a payment of nothing")
	}
	return int64(amount), nil
}

// decision is a payout's record, or a deposit's entry.
type decision interface {
	GetOutcome() pb.Outcome
	GetReason() pb.Reason
}

// whyNotPaid takes the result of the request that has a line's key. It returns nil if that was accepted.
func (f *file) whyNotPaid(k key, d decision, err error) error {
	if err == nil && d.GetOutcome() == client.Accepted {
		return nil
	}
	line := f.rows[f.byKey[k]].line
	if err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	fate := "aborted by a resolve"
	if d.GetOutcome() == client.Rejected {
		fate = "rejected with " + d.GetReason().String()
	}
	return fmt.Errorf("line %d: the %s %s to %s was %s, which is final: to try again, give it a new request id", line, f.noun, k.requestID, k.account, fate)
}

// notePaid takes what the ledger holds under a line's key, and refuses anything but that line's payment.
func (f *file) notePaid(p payment, d decision) error {
	if err := f.whyNotPaid(p.key, d, nil); err != nil {
		return err
	}
	r := &f.rows[f.byKey[p.key]]
	if p.amount != r.amount {
		return fmt.Errorf("line %d: its key already exists, since %s has been paid %d under the request id %s, and not %d: pay any difference under a new one",
			r.line, r.account, p.amount, r.requestID, r.amount)
	}
	r.paid = true
	return nil
}

// unfinished adds to the error of a run how far it got.
func (f *file) unfinished(err error, made int) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nat least %d of the %d %ss are made, and it is safe to run this again", err, made, len(f.rows), f.noun)
}
