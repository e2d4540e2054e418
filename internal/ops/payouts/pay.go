package payouts

import (
	"context"
	"fmt"

	"github.com/kestrel-odds/homeward/client"
)

// Tally counts a file's payouts.
type Tally struct {
	Paid       int   `json:"paid"`
	Amount     int64 `json:"amount,string"` // The sum of those.
	PaidBefore int   `json:"paidBefore"`    // By an earlier run.
}

// Progress counts the market's records while it is being checked, and then the payouts.
type Progress struct {
	Checking    bool
	Done, Total int
}

// Pay makes the payouts that no earlier run has made. It stops at the first that is not accepted.
// It calls report very often, on the caller's goroutine.
func (f *File) Pay(ctx context.Context, c *client.Client, report func(Progress)) (t Tally, err error) {
	if err := f.check(ctx, c, report); err != nil {
		return t, fmt.Errorf("nothing was sent: %w", err)
	}
	report(Progress{Total: len(f.rows)})
	unpaid := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if r.paid {
				t.PaidBefore++
			} else if !yield(client.Payout{Market: f.market, Account: r.account, RequestID: r.requestID, Amount: r.amount}) {
				return
			}
		}
	}
	err = c.SendAll(ctx, unpaid, func(request client.Request, result client.Result) error {
		if result.Err != nil || result.Receipt.Outcome != client.Accepted {
			return f.explain(request.(client.Payout), result)
		}
		t.Paid++
		t.Amount += result.Receipt.Amount
		report(Progress{Done: t.Paid + t.PaidBefore, Total: len(f.rows)})
		return nil
	})
	if err != nil {
		err = fmt.Errorf("%w\nat least %d of the %d payouts are made, and it is safe to run this again", err, t.Paid+t.PaidBefore, len(f.rows))
	}
	return t, err
}

func (f *File) explain(p client.Payout, result client.Result) error {
	r := &f.rows[f.byKey[key{p.Account, p.RequestID}]]
	if result.Err != nil {
		return fmt.Errorf("line %d: %w", r.line, result.Err)
	}
	return r.notPaid(result.Receipt.Record)
}
