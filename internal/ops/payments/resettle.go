package payments

import (
	"context"
	"fmt"

	"github.com/kestrel-odds/homeward/client"
)

// Resettled counts what one run has done to correct a market.
type Resettled struct {
	Reversed       int   `json:"reversed"`
	ReversedAmount int64 `json:"reversedAmount,string"`
	Tally
}

// Resettle makes the file a market's only payouts. It reverses each that the file does not list, and then pays as Pay does.
// So it keeps a listed one that was right all along, such as a cash-out, and a second run has nothing left to do.
//
// wrong is what the user says that the unlisted payouts add up to, whether or not they have been reversed yet.
// Nothing else tells the whole of a right settlement from a part of one.
func (f *Payouts) Resettle(ctx context.Context, c *client.Client, wrong int64, report func(Progress)) (done Resettled, err error) {
	check := func() error {
		f.wrong = &wrongPayouts{vouched: wrong}
		return f.check(ctx, c, report)
	}
	claim := f.claim(Claim{Markets: []string{f.market}})
	claim.Add("resettle", wrong)
	err = InTurn(ctx, c, claim, f.Queueing, check, func(turn *Turn) error {
		err := f.reverse(ctx, c, &done, report)
		if turn.Note(err); err == nil && f.void != nil {
			return f.void()
		} else if err == nil {
			done.Tally, err = f.send(ctx, c, turn, report)
		}
		return err
	})
	return done, err
}

// Void is Resettle with no lines, and then calls void in the same turn.
func Void(ctx context.Context, c *client.Client, market string, wrong int64, q Queueing, report func(Progress), void func() error) (Resettled, error) {
	f := &Payouts{file: file{Options: Options{Queueing: q}, market: market}, void: void}
	return f.Resettle(ctx, c, wrong, report)
}

// wrongPayouts adds up the payouts that are to be reversed, or have been.
type wrongPayouts struct {
	doubts
	vouched int64
	newest  uint64 // Its position.

	standing      int   // Those that are still to be reversed,
	funded, plain int64 // and what they will return to each escrow.
}

func (w *wrongPayouts) add(r record) {
	w.doubts.add(r.Amount, "%v", paymentOf(r.Record))
	w.newest = max(w.newest, r.Position)
	if r.reversed {
		return
	}
	if w.standing++; client.Funded(r.Account) {
		w.funded += r.Amount
	} else {
		w.plain += r.Amount
	}
}

func (w *wrongPayouts) err(market string) error {
	if w.sum == w.vouched {
		return nil
	}
	return fmt.Errorf("--wrong is %d, but the payouts of %s that would not stand add up to %d, with any that are reversed already:\n%v\n"+
		"To keep one, such as a cash-out, list it in the file. Only if all of these are wrong, give --wrong %[3]d", w.vouched, market, w.sum, &w.doubts)
}

// reverse leaves alone any payout that has been made since the check, for which nobody has vouched.
func (f *Payouts) reverse(ctx context.Context, c *client.Client, done *Resettled, report func(Progress)) error {
	w := f.wrong
	report(Progress{Reversing: true, Total: w.standing})
	keep := func(r *client.Record) bool {
		_, listed := f.byKey[key{r.Account, r.RequestId}]
		return listed || r.Position > w.newest
	}
	reversed, err := c.ReversePayouts(ctx, f.market, keep, func(r client.Reversed) {
		report(Progress{Reversing: true, Done: r.Payouts, Total: w.standing})
	})
	if done.Reversed, done.ReversedAmount = reversed.Payouts, reversed.Amount; err != nil {
		return fmt.Errorf("%w\nat least %d of the %d wrong payouts are reversed, and it is safe to run this again", err, w.count-w.standing+done.Reversed, w.count)
	}
	return nil
}
