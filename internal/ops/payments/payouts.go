package payments

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Payouts is a file of payouts from one market's escrow.
type Payouts struct {
	file
	wrong *wrongPayouts // Nil unless it is to resettle the market.
	void  func() error  // Nil unless it is then to void it.
}

// ReadPayouts reads a file as a spreadsheet saves it. An error names its line.
func ReadPayouts(from io.Reader, market string, options Options) (*Payouts, error) {
	if err := (&schema.Request{Op: schema.Read, Key: schema.Key{Market: market}}).Validate(); err != nil {
		return nil, err
	}
	f, err := readFile(from, "payout", market, options, func(r row, markets []string) error {
		for _, named := range markets {
			if named != "" && !strings.EqualFold(named, market) {
				return fmt.Errorf("its market is %.70q, and it would be paid from %s: give each market a file of its own, with its id in that column", named, market)
			}
		}
		request := schema.Request{Op: schema.PayOut, Amount: r.amount}
		request.Key = schema.Key{Market: market, Account: r.account, RequestID: r.requestID, Tagged: schema.KindPayout}
		return request.Validate()
	})
	return &Payouts{file: f}, err
}

// Tally counts a file's payouts.
type Tally struct {
	Paid       int   `json:"paid"`
	Amount     int64 `json:"amount,string"` // The sum of those.
	PaidBefore int   `json:"paidBefore"`    // By an earlier run.
}

// Progress counts the market's records while it is being checked, then any reversals, and then the payments.
type Progress struct {
	Checking, Reversing bool
	Done, Total         int
}

// Pay makes the payouts that no earlier run has made. It stops at the first that is not accepted.
// It calls report very often, on the caller's goroutine.
func (f *Payouts) Pay(ctx context.Context, c *client.Client, report func(Progress)) (t Tally, err error) {
	check := func() error { return f.check(ctx, c, report) }
	err = InTurn(ctx, c, f.claim(Claim{Markets: []string{f.market}}), f.Queueing, check, func(turn *Turn) (err error) {
		t, err = f.send(ctx, c, turn, report)
		return err
	})
	return t, err
}

func (f *Payouts) send(ctx context.Context, c *client.Client, turn *Turn, report func(Progress)) (t Tally, err error) {
	report(Progress{Total: len(f.rows)})
	due := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			// A record shows only that the money has left the market. The answer to a retry waits until a funded account has it.
			if r.paid && !client.Funded(r.account) {
				t.PaidBefore++
			} else if !yield(client.Payout{Market: f.market, Account: r.account, RequestID: r.requestID, Amount: r.amount}) {
				return
			}
		}
	}
	err = c.SendAll(ctx, due, func(request client.Request, result client.Result) error {
		turn.Note(result.Err)
		payout := request.(client.Payout)
		k := key{payout.Account, payout.RequestID}
		if err := f.whyNotPaid(k, result.Receipt, result.Err); err != nil {
			return err
		}
		if f.rows[f.byKey[k]].paid {
			t.PaidBefore++
		} else {
			t.Paid++
			t.Amount += result.Receipt.Amount
		}
		report(Progress{Done: t.Paid + t.PaidBefore, Total: len(f.rows)})
		return nil
	})
	return t, f.unfinished(err, t.Paid+t.PaidBefore)
}
