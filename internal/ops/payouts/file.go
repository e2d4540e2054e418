// Package payouts pays a file of payouts from one market's escrow.
//
// A payout is never undone. So the whole file is checked, by itself and against the market, before
// anything is sent. It is held in memory meanwhile, at about 450 bytes a line.
package payouts

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Header names a file's columns.
const Header = "account,request_id,amount"

// File is the payouts of one market.
type File struct {
	market string
	rows   []row
	byKey  map[key]int // Places in rows.
}

type key struct{ account, requestID string }

type row struct {
	key
	amount int64
	line   int
	paid   bool // By an earlier run.
}

// Read reads a file as a spreadsheet saves it. An error names its line.
func Read(from io.Reader, market string) (*File, error) {
	if err := (&ledger.Request{Op: ledger.Read, Key: ledger.Key{Market: market}}).Validate(); err != nil {
		return nil, err
	}
	f, total := &File{market: market, byKey: map[key]int{}}, int64(0)
	err := input.EachTableRow(from, strings.Split(Header, ","), func(line int, fields []string) (err error) {
		r := row{key: key{fields[0], fields[1]}, line: line}
		if r.amount, err = ParseAmount(fields[2]); err != nil {
			return err
		}
		request := ledger.Request{Op: ledger.PayOut, Amount: r.amount}
		request.Key = ledger.Key{Market: market, Account: r.account, RequestID: r.requestID, Tagged: ledger.KindPayout}
		if err := request.Validate(); err != nil {
			return err
		}
		// The cluster would take the second for a retry of the first, and the account would be paid too little.
		if first, repeated := f.byKey[r.key]; repeated {
			return fmt.Errorf("it has the account and request id of line %d: give each its own request id", f.rows[first].line)
		}
		if r.amount > math.MaxInt64-total {
			return errors.New("the amounts up to here are more than any escrow can hold")
		}
		total += r.amount
		f.byKey[r.key], f.rows = len(f.rows), append(f.rows, r)
		return nil
	})
	if err == nil && len(f.rows) == 0 {
		err = errors.New("it has no payout below its header")
	}
	return f, err
}

// ParseAmount reads a positive amount of minor units. It takes only digits: 12.00 and 1,250 may each be meant in two ways.
func ParseAmount(text string) (int64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	switch {
	case err != nil:
		return 0, fmt.Errorf("amount %.40q is not valid: give whole minor units, in digits only, such as 125000 for 1,250.00", text)
	case amount == 0:
		return 0, errors.New("amount is 0: leave out a payout of nothing")
	}
	return int64(amount), nil
}
