package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// pace remembers how quickly one shard has lately answered bets, by way of one region. It tells whether a hedge could help.
// Releases, payouts and reversals share another, in which they stand for the bets.
type pace struct {
	// beatenUntil is the instant until which new bets keep away, since it is late and a hedge has found the other region quick.
	beatenUntil atomic.Int64

	mu sync.Mutex

	lateAt  instant // When the region last answered a bet that had used most of HedgeAfter. Zero is never.
	lateBy  instant // How long that bet had waited.
	quickAt instant // When a bet last ended that needed no hedge. Zero is never.
	// Bets that did need one have been in flight all the way from slowSince to slowAt.
	slowSince, slowAt instant
	overloadedAt      instant // When such a spell last was longer than a hiccup, and more than stragglers.
	recent            tally
}

// paces has one for each region and shard, with north's shards first.
type paces [2][]pace

// tally counts the bets that have lately ended. Its counts are halved after every HedgeAfter.
type tally struct {
	quick, slow int
	period      instant
}

func (t *tally) age(now, hedgeAfter instant) {
	period := now / hedgeAfter
	halvings := max(period-t.period, 0)
	t.quick >>= halvings
	t.slow >>= halvings
	t.period += halvings
}

// onlyStragglers reports whether under a quarter were slow. On a busy shard even a few of those overlap without end.
func (t *tally) onlyStragglers() bool { return 3*t.slow < t.quick }

// hiccupHedges is how many times HedgeAfter a shard may be slow, before that counts as an overload.
// It is slow for a moment when a region returns, since its owner begins to wait for that region again.
const hiccupHedges = 3

// noteSlow takes a bet that needed a hedge.
func (p *pace) noteSlow(since, now, hedgeAfter instant) {
	if since > p.slowAt {
		p.slowSince = since
	}
	p.slowSince = min(p.slowSince, since)
	p.slowAt = now
	p.recent.slow++
	if now-p.slowSince >= hiccupHedges*hedgeAfter && !p.recent.onlyStragglers() {
		p.overloadedAt = now
	}
}

// quick reports whether bets have lately gone this way, and have needed no hedge, but for a hiccup or stragglers.
func (p *pace) quick(now, lately instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	within := func(at instant) bool { return at != 0 && now-at < lately }
	return within(p.quickAt) && !within(p.overloadedAt)
}

// answeringLate is false of a region that does not answer at all, which is when a hedge is of most use.
// The answers from a long line come in bunches, and a gap between two must not have the whole line hedged.
func (p *pace) answeringLate(now, hedgeAfter instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lateAt != 0 && now-p.lateAt < max(hedgeAfter*2/3, p.lateBy/4)
}

// trip is a bet's first attempt, as its shard's paces see it. The zero trip is none.
type trip struct {
	pace   *pace
	across *pace // The same shard's, in the other region.
	leg    region
	since  instant
}

// tripOf begins a trip. There is none until a node has said how many shards there are.
func tripOf(all *paces, leg region, want claim, now instant) trip {
	if want.shards == 0 || want.shards != len(all[leg]) {
		return trip{}
	}
	return trip{pace: &all[leg][want.Shard], across: &all[leg.other()][want.Shard], leg: leg, since: now}
}

// futile reports whether a hedge would only add to an overload. A shard that is slow for that reason is slow through
// both regions. If it is quick through the other, only this way is late, as it is while a region catches up.
func (t *trip) futile(now, hedgeAfter instant) bool {
	return t.pace != nil && t.pace.answeringLate(now, hedgeAfter) && !t.across.quick(now, futileHedgeDelay*hedgeAfter)
}

// beatenFor is how long new bets keep away from a region that is late while the other is quick.
const beatenFor = instant(time.Second)

// end takes the bet's result, and when its last attempt was sent.
// Only an answer from the trip's own region shows that one to be quick, or late.
func (t *trip) end(r *Result, clock *timers, lastSent, hedgeAfter instant) {
	if t.pace == nil {
		return
	}
	now, p := clock.now(), t.pace
	waited, answered := now-t.since, r.Region == t.leg.String()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent.age(now, hedgeAfter)
	if waited >= hedgeAfter {
		p.noteSlow(t.since, now, hedgeAfter)
	} else if answered {
		p.quickAt = now
		p.recent.quick++
	}
	if answered && waited > hedgeAfter*2/3 {
		p.lateAt, p.lateBy = now, waited
	}
	beaten := r.Region == t.leg.other().String() && now-lastSent < hedgeAfter
	if isLate := p.lateBy > hedgeAfter && now-p.lateAt < hedgeAfter && !p.recent.onlyStragglers(); beaten && isLate {
		p.beatenUntil.Store(int64(now + beatenFor))
	}
}
