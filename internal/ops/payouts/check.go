package payouts

import (
	"context"
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/client"
)

// check reads the market, marks the rows that have been paid, and refuses a file that could not be paid in full.
func (f *File) check(ctx context.Context, c *client.Client, report func(Progress)) error {
	head, err := c.ReadMarket(ctx, client.Read{Market: f.market})
	if err != nil {
		return err
	}
	bettors := numberedAccounts{}
	for r, err := range c.RecordsBackward(ctx, f.market, head.Position) {
		switch {
		case err != nil:
			return err
		case r.Kind == client.KindPayout:
			if err := f.markPaid(r); err != nil {
				return err
			}
		case r.Outcome != client.Accepted:
		case r.Kind == client.KindBet:
			bettors.add(r.Account)
		case r.WholeMarket:
			return fmt.Errorf("%s has been voided, and so pays nothing out", f.market)
		}
		report(Progress{Checking: true, Done: int(head.Position - r.Position + 1), Total: int(head.Position)})
	}
	var due int64
	for _, r := range f.rows {
		if r.paid {
			continue
		}
		if meant := bettors.mangledInto(r.account); meant != "" {
			return fmt.Errorf("line %d: account %s has no bet on this market, but %s has, and a spreadsheet saves that as %[2]s: format the column as text",
				r.line, r.account, meant)
		}
		if due += r.amount; due > head.Escrow {
			return fmt.Errorf("line %d: the unpaid amounts up to here come to %d, and the escrow of %s is only %d", r.line, due, f.market, head.Escrow)
		}
	}
	return nil
}

func (f *File) markPaid(payout *client.Record) error {
	i, inFile := f.byKey[key{payout.Account, payout.RequestId}]
	if !inFile {
		return nil
	}
	r := &f.rows[i]
	if payout.Outcome != client.Accepted {
		return r.notPaid(payout)
	}
	if payout.Amount != r.amount {
		return fmt.Errorf("line %d: %s has been paid %d under the request id %s, and not %d: pay any difference under a new one",
			r.line, r.account, payout.Amount, r.requestID, r.amount)
	}
	r.paid = true
	return nil
}

func (r *row) notPaid(payout *client.Record) error {
	fate := "aborted by a resolve"
	if payout.Outcome == client.Rejected {
		fate = "rejected with " + payout.Reason.String()
	}
	return fmt.Errorf("line %d: the payout %s to %s was %s, which is final: to try again, give it a new request id", r.line, r.requestID, r.account, fate)
}

// numberedAccounts holds the accounts that are all digits, by what a spreadsheet makes of each. It takes
// them for numbers, so it drops their leading zeros and keeps 15 digits. The result may be somebody else's account.
type numberedAccounts map[string]string

func (n numberedAccounts) add(account string) {
	const kept = 15
	if strings.Trim(account, "0123456789") != "" {
		return
	}
	saved := strings.TrimLeft(account, "0")
	if len(saved) > kept {
		saved = saved[:kept] + strings.Repeat("0", len(saved)-kept)
	}
	if n[saved] != saved { // An account that has a bet under that very name is not in doubt.
		n[saved] = account
	}
}

// mangledInto returns the other account that a spreadsheet would save as this one, or "".
func (n numberedAccounts) mangledInto(account string) string {
	if n[account] == account {
		return ""
	}
	return n[account]
}
