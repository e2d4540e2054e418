package main

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// book matches one market. It sees nothing but that market's records, not even a clock. So
// any two books make the same matches, and ask for the same releases, payouts and reversals under the same keys.
type book struct {
	market string
	house  string               // The account that takes the commission.
	delay  time.Duration        // For which a bet in play waits.
	move   func(client.Request) // Asks for a release, a payout or a reversal.

	orders  map[bettor]*order
	delayed []*order // Oldest first.
	resting map[offer][]*order
	matches []match
	result
}

type bettor struct{ account, requestID string }

type offer struct {
	selection, price uint32
	backs            bool
}

type order struct {
	bettor
	offer
	due       time.Time // When its delay ends.
	unmatched int64     // Of its stake.
	// Of its liability: what no match has taken, and what they have.
	free, atRisk int64
}

type match struct {
	back, lay *order
	stake     int64
}

// winnings are the backer's, and so what the layer risks.
func (m match) winnings() int64 { return m.stake * int64(m.back.price-100) / 100 }

func newBook(market, house string, delay time.Duration, move func(client.Request)) *book {
	return &book{market: market, house: house, delay: delay, move: move, orders: map[bettor]*order{}, resting: map[offer][]*order{}}
}

// apply takes the market's next record.
func (b *book) apply(r *client.Record) {
	now := r.DecidedAt.AsTime()
	b.endDelays(now)
	if r.Status == client.Closed {
		b.declare(r)
	}
	if r.Outcome != client.Accepted {
		return
	}
	switch r.Kind {
	case client.KindBet:
		if r.Ref != "" {
			return // The house takes these, such as the legs of an accumulator.
		}
		o := &order{
			bettor: bettor{r.Account, r.RequestId}, offer: offer{r.Bet.Selection, r.Bet.Price, r.Bet.Side == client.Back},
			due: now.Add(b.delay), unmatched: r.Bet.Stake, free: r.Liability,
		}
		b.orders[o.bettor], b.delayed = o, append(b.delayed, o)
		b.endDelays(now)
	case client.KindCancel:
		if o := b.orders[bettor{r.Account, r.BetRequestId}]; o != nil {
			b.finish(o, client.Cancelled)
		}
	case client.KindChange:
		b.change(r)
	case client.KindPayout, client.KindReversal:
		b.moved(r)
	}
}

func (b *book) change(r *client.Record) {
	switch {
	case r.Amendment != nil:
		for _, nonRunner := range r.Amendment.RemovedSelections {
			b.void(nonRunner)
		}
	case r.Status == client.Suspended: // A goal. Whoever is still waiting may have seen it.
		for _, o := range b.delayed {
			b.finish(o, client.Void)
		}
	}
}

// endDelays matches each order that is due against the oldest on the other side, at the same price.
func (b *book) endDelays(now time.Time) {
	for ; len(b.delayed) > 0 && !b.delayed[0].due.After(now); b.delayed = b.delayed[1:] {
		o := b.delayed[0]
		other := offer{o.selection, o.price, !o.backs}
		for o.unmatched > 0 && len(b.resting[other]) > 0 {
			if oldest := b.resting[other][0]; oldest.unmatched == 0 {
				b.resting[other] = b.resting[other][1:]
			} else if o.backs {
				b.match(o, oldest)
			} else {
				b.match(oldest, o)
			}
		}
		if o.unmatched > 0 {
			b.resting[o.offer] = append(b.resting[o.offer], o)
		}
	}
}

func (b *book) match(back, lay *order) {
	m := match{back, lay, min(back.unmatched, lay.unmatched)}
	back.take(m.stake, m.stake)
	lay.take(m.stake, m.winnings())
	b.matches = append(b.matches, m)
}

func (o *order) take(stake, risk int64) {
	o.unmatched -= stake
	o.free -= risk
	o.atRisk += risk
}

// finish gives back whatever of an order has not been matched.
func (b *book) finish(o *order, cause client.ReleaseCause) {
	b.release(o, "unmatched", o.free, cause)
	o.unmatched, o.free = 0, 0
}

// void undoes every bet on a selection, matched or not.
func (b *book) void(selection uint32) {
	for _, o := range b.orders {
		if o.selection == selection {
			b.finish(o, client.Void)
			b.release(o, "matched", o.atRisk, client.Void)
		}
	}
	b.matches = slices.DeleteFunc(b.matches, func(m match) bool { return m.back.selection == selection })
}

func (b *book) release(o *order, part string, amount int64, cause client.ReleaseCause) {
	if amount > 0 {
		id := part + "." + o.requestID // Not its position, which a salvage may give to another bet.
		b.move(client.Release{Market: b.market, Account: o.account, RequestID: id, BetRequestID: o.requestID, Cause: cause, Amount: amount})
	}
}
