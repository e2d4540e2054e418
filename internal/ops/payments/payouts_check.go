package payments

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-odds/homeward/client"
)

// check reads the market, marks the rows that have been paid, and refuses a file that could not be paid in full.
func (f *Payouts) check(ctx context.Context, c *client.Client, report func(Progress)) error {
	head, err := c.ReadMarket(ctx, client.Read{Market: f.market})
	if err != nil {
		return err
	} else if f.void != nil && head.Status != client.Closed { // The void could be refused half-way.
		return fmt.Errorf("%s is not closed: have a trader run homeward market close %[1]s", f.market)
	}
	bettors := map[string]bool{}
	var unlisted doubts
	for r, err := range recordsOf(ctx, c, f.market, head.Position, report) {
		switch {
		case err != nil:
			return err
		case r.Kind == client.KindPayout:
			if err := f.noteRecord(&unlisted, r); err != nil {
				return err
			}
		case r.Outcome != client.Accepted:
		case r.Kind == client.KindBet:
			bettors[r.Account] = true
		case r.WholeMarket && f.void == nil:
			return fmt.Errorf("%s has been voided, and so pays nothing out", f.market)
		}
	}
	if w := f.wrong; w != nil {
		if err := w.err(f.market); err != nil {
			return err
		}
		head.Escrow, head.FundedEscrow = head.Escrow+w.plain+w.funded, head.FundedEscrow+w.funded
	}
	if err := f.checkDoubts(&unlisted, bettors); err != nil {
		return err
	}
	if err := f.checkEscrow(head); err != nil {
		return err
	}
	return f.checkAccounts(ctx, c, bettors)
}

// record is one of a market's.
type record struct {
	*client.Record
	reversed bool // It is a payout, and a later record has taken it back.
}

// recordsOf yields a market's records from a position back. An error is the last item.
func recordsOf(ctx context.Context, c *client.Client, market string, position uint64, report func(Progress)) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		reversed := map[key]bool{}
		for r, err := range c.RecordsBackward(ctx, market, position) {
			next := record{Record: r}
			switch k := (key{r.GetAccount(), r.GetRequestId()}); {
			case r.GetKind() == client.KindReversal && r.Outcome == client.Accepted:
				reversed[key{r.Account, r.PayoutRequestId}] = true
			case r.GetKind() == client.KindPayout:
				next.reversed = reversed[k]
				delete(reversed, k)
			}
			if !yield(next, err) || err != nil {
				return
			}
			report(Progress{Checking: true, Done: int(position - r.Position + 1), Total: int(position)})
		}
	}
}

// noteRecord takes one of the market's payouts.
func (f *Payouts) noteRecord(unlisted *doubts, r record) error {
	k := key{r.Account, r.RequestId}
	switch at, listed := f.byKey[k]; {
	case listed && r.reversed: // Its record would pass for the line's payment, and the account does not have the money.
		return fmt.Errorf("line %d: the payout of %v has been reversed, which is final: to pay it again, give it a new request id", f.rows[at].line, paymentOf(r.Record))
	case listed:
		return f.notePaid(k, r.Amount, r)
	case r.Outcome != client.Accepted:
	case f.wrong != nil:
		f.wrong.add(r)
	case !r.reversed:
		unlisted.add(r.Amount, "%s has paid %v, which the file does not list", f.market, paymentOf(r.Record))
	}
	return nil
}

// checkDoubts must wait until every payout has been noted.
func (f *Payouts) checkDoubts(d *doubts, bettors map[string]bool) error {
	first := slices.IndexFunc(f.rows, func(r row) bool { return !r.paid })
	if first < 0 {
		return nil
	}
	lines := f.linesInDoubt()
	d.noteTwins(lines)
	d.noteStrangers(lines, bettors)
	if err := d.err(f.Others); err != nil {
		return fmt.Errorf("line %d is the first that has not been paid, but %w", f.rows[first].line, err)
	}
	return nil
}

func (f *Payouts) unpaid(yield func(row) bool) {
	for _, r := range f.rows {
		if !r.paid && !yield(r) {
			return
		}
	}
}

// checkEscrow counts funded and plain accounts apart, since each kind is paid only from its own stakes.
func (f *Payouts) checkEscrow(head *client.Reading) error {
	type share struct {
		kind        string
		escrow, due int64
	}
	funded, plain := share{kind: "funded", escrow: head.FundedEscrow}, share{kind: "plain", escrow: head.Escrow - head.FundedEscrow}
	for r := range f.unpaid {
		s := &plain
		if client.Funded(r.account) {
			s = &funded
		}
		switch s.due += r.amount; {
		case s.due <= s.escrow:
		case s.escrow == head.Escrow:
			return fmt.Errorf("line %d: the unpaid amounts up to here come to %d, and the escrow of %s is only %d", r.line, s.due, f.market, s.escrow)
		default:
			return fmt.Errorf("line %d: %s is a %s account, and the unpaid amounts for those come to %d, but only %d of the escrow of %s came from %[3]s accounts",
				r.line, r.account, s.kind, s.due, s.escrow, f.market)
		}
	}
	return nil
}

// checkAccounts finds a funded account that was never opened, whose payout would be rejected part of the way through.
func (f *Payouts) checkAccounts(ctx context.Context, c *client.Client, bettors map[string]bool) error {
	accounts, err := f.readAccounts(ctx, c, func(account string) bool { return client.Funded(account) && !bettors[account] })
	for _, r := range f.rows {
		if a, read := accounts[r.account]; err == nil && read && !a.opened {
			return fmt.Errorf("line %d: there is no account %s, and a payout opens none: check its name, or open it with a deposit", r.line, r.account)
		}
	}
	return err
}
