package payments

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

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
	err = InTurn(ctx, c, f.keys, f.Queueing, check, func(turn *Turn) error {
		isListed := func(r *client.Record) bool {
			_, listed := f.byKey[key{r.Account, r.RequestId}]
			return listed
		}
		err := f.wrong.reverse(ctx, c, f.market, isListed, &done, report)
		if turn.Note(err); err == nil {
			done.Tally, err = f.send(ctx, c, turn, report)
		}
		return err
	})
	return done, err
}

// ReverseAll is Resettle for a market that is to be voided. That must be closed, or the void could be refused half-way.
func ReverseAll(ctx context.Context, c *client.Client, market string, wrong int64, report func(Progress)) (done Resettled, err error) {
	head, err := c.ReadMarket(ctx, client.Read{Market: market})
	if err != nil {
		return done, err
	} else if head.Status != client.Closed {
		return done, fmt.Errorf("nothing was sent: %s is not closed: have a trader run homeward market close %[1]s", market)
	}
	w := &wrongPayouts{vouched: wrong}
	for r, err := range recordsOf(ctx, c, market, head.Position, report) {
		if err != nil {
			return done, err
		} else if r.Kind == client.KindPayout && r.Outcome == client.Accepted {
			w.add(r)
		}
	}
	if err := w.err(market); err != nil {
		return done, fmt.Errorf("nothing was sent: %w", err)
	}
	err = w.reverse(ctx, c, market, func(*client.Record) bool { return false }, &done, report)
	return done, err
}

// wrongPayouts adds up the payouts that are to be reversed, or have been.
type wrongPayouts struct {
	vouched, sum int64
	count        int
	named        []payment // The newest few.
	newest       uint64    // Its position.

	standing      int   // Those that are still to be reversed,
	funded, plain int64 // and what they will return to each escrow.
}

func (w *wrongPayouts) add(r record) {
	w.sum += min(r.Amount, math.MaxInt64-w.sum)
	w.newest = max(w.newest, r.Position)
	if w.count++; len(w.named) < maxNamed {
		w.named = append(w.named, payment{key{r.Account, r.RequestId}, r.Amount})
	}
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
	var text strings.Builder
	fmt.Fprintf(&text, "--wrong is %d, but the payouts of %s that would not stand add up to %d, with any that are reversed already:\n", w.vouched, market, w.sum)
	for _, p := range w.named {
		fmt.Fprintln(&text, p)
	}
	if more := w.count - len(w.named); more > 0 {
		fmt.Fprintf(&text, "and %d more\n", more)
	}
	fmt.Fprintf(&text, "To keep one, such as a cash-out, list it in the file. Only if all of these are wrong, give --wrong %d", w.sum)
	return errors.New(text.String())
}

// reverse leaves alone any payout that has been made since the check, for which nobody has vouched.
func (w *wrongPayouts) reverse(ctx context.Context, c *client.Client, market string, isRight func(*client.Record) bool, done *Resettled, report func(Progress)) error {
	report(Progress{Reversing: true, Total: w.standing})
	keep := func(r *client.Record) bool { return r.Position > w.newest || isRight(r) }
	reversed, err := c.ReversePayouts(ctx, market, keep, func(r client.Reversed) {
		report(Progress{Reversing: true, Done: r.Payouts, Total: w.standing})
	})
	if done.Reversed, done.ReversedAmount = reversed.Payouts, reversed.Amount; err != nil {
		return fmt.Errorf("%w\nat least %d of the %d wrong payouts are reversed, and it is safe to run this again", err, w.count-w.standing+done.Reversed, w.count)
	}
	return nil
}
