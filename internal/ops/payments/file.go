// Package payments makes the payouts or the deposits that a file lists.
//
// Neither is ever undone. So the whole file is checked before anything is sent.
// It is held in memory meanwhile, at about 450 bytes a line.
package payments

import (
	"cmp"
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
	// Others is the sum of the payments that the file does not explain, and that the user vouches for.
	Others int64
	Queueing
}

// file is the valid lines of a file, no two of which have the same key.
type file struct {
	Options
	noun   string // What each line is.
	market string // It is empty for deposits.
	rows   []row
	byKey  map[key]int // Places in rows.
}

type key struct{ account, requestID string }

// in returns the key of a payout from a market, or that of a deposit if there is none.
func (k key) in(market string) client.Key {
	if market == "" {
		return client.Key{Account: k.account, RequestID: k.requestID, Kind: client.KindEntry}
	}
	return client.Key{Market: market, Account: k.account, RequestID: k.requestID, Kind: client.KindPayout}
}

type row struct {
	key
	amount int64
	line   int
	paid   bool // By an earlier run, or else rejected by it. Either way, it can repeat no payment.
}

// readFile reads a file as a spreadsheet saves it. An error names its line.
func readFile(from io.Reader, noun, market string, options Options, validate func(r row, markets []string) error) (file, error) {
	f, total := file{Options: options, noun: noun, market: market, byKey: map[key]int{}}, int64(0)
	var unended string // The column in which the file ends, if it has no last line end.
	var names Names
	labelled := map[string]bool{}
	table := input.Table{
		Columns:  strings.Split(Header, ","),
		Optional: []string{"market", "market_id", "kind", "outcome"}, // These could say that a line must not be paid.
		Figure:   "amount",
		Unended:  func(column string) { unended = column },
	}
	err := table.EachRow(from, func(line int, fields []string) (err error) {
		if err := cmp.Or(checkLabel(labelled, "kind", fields[5], noun), checkLabel(labelled, "outcome", fields[6], "accepted")); err != nil {
			return err
		}
		r := row{line: line}
		if r.account, err = names.Read(line, "account", fields[0]); err != nil {
			return err
		}
		if r.requestID, err = names.Read(line, "request id", fields[1]); err != nil {
			return err
		}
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
	if err = cmp.Or(err, names.Err()); err != nil {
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

func (f *file) payment(r row) Payment { return Payment{r.in(f.market), r.amount, r.line} }

// claim names the file by all that it would pay.
func (f *file) claim(c Claim) Claim {
	for _, r := range f.rows {
		c.Add(r.account, r.requestID, r.amount)
		c.Cover(f.payment(r))
	}
	return c
}

func (f *file) lines(yield func(Payment) bool) {
	for _, r := range f.rows {
		if !yield(f.payment(r)) {
			return
		}
	}
}

func (f *file) keys(yield func(client.Key) bool) {
	f.lines(func(p Payment) bool { return yield(p.Key) })
}

// linesInDoubt returns those that have a name which is not text.
func (f *file) linesInDoubt() []Payment {
	return slices.DeleteFunc(slices.Collect(f.lines), func(p Payment) bool { return !p.mayHaveTwin() })
}

// checkLabel refuses any word in a column but one, which may be spelt as in the API. Nobody can list the words for "do not pay".
// An empty cell passes only if all are empty, as they are if the file has no such column.
func checkLabel(labelled map[string]bool, column, label, want string) error {
	if _, seen := labelled[column]; !seen {
		labelled[column] = label != ""
	}
	switch strings.ToLower(label) {
	case "", want, "outcome_" + want, "record_kind_" + want, "entry_kind_" + want:
		if labelled[column] != (label != "") {
			return fmt.Errorf("its %s is %q, unlike the first line's: leave out any line that must not be paid, and give the others the %[1]s %[3]s", column, label, want)
		}
		return nil
	}
	return fmt.Errorf("its %s is %.40q, and not %s: leave the line out. If every line is to be paid, give the column another name", column, label, want)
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
func (f *file) notePaid(k key, amount int64, d decision) error {
	if err := f.whyNotPaid(k, d, nil); err != nil {
		return err
	}
	r := &f.rows[f.byKey[k]]
	if amount != r.amount {
		return fmt.Errorf("line %d: its key already exists, since %s has been paid %d under the request id %s, and not %d: pay any difference under a new one",
			r.line, r.account, amount, r.requestID, r.amount)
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
