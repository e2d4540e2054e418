package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A machine that is frozen, as a paused virtual one is, stops both its clocks. It wakes with a wall clock that
// is slow by the length of the freeze, and with readings of its peers' clocks that still look new and still agree.
// Nothing on the machine can tell. So, like an owner read, a bet that looks timely waits for a round trip: a
// majority must agree with the owner's clock by readings that were taken after the bet arrived.
//
// A bet that looks late does not wait, since a freeze cannot have made the clock fast. The sender's clock is no
// substitute for the readings: the sender may have been frozen on the same host.
//
// A debit only keeps its bet's notAfter. It is judged once, where the bet is placed.

func (sv *service) needsClockCheck(req *schema.Request) bool {
	if req.NotAfter == 0 || req.Op != schema.Place || sv.now.Wall > req.NotAfter {
		return false
	}
	return sv.intakeNow().agreed || sv.group.clockAgreedLately()
}

// timedBets holds the bets with a notAfter that wait at the owner for such readings. Those that arrive together share a slab.
type timedBets struct {
	runs  fifo.Queue[timedRun]
	count int
}

type timedRun struct {
	run
	arrived lease.Instant // By Time.Awake.
}

// newest returns nil if no bet waits.
func (t *timedBets) newest() *timedRun {
	if t.runs.Len() == 0 {
		return nil
	}
	return t.runs.At(t.runs.Len() - 1)
}

// awaitClockCheck holds a bet that is ready to be decided.
func (c *calls) awaitClockCheck(req *schema.Request, from topology.NodeID) {
	t := &c.timedBets
	if t.count >= maxHeld {
		c.turnAway(&queued{Call: call.Call{Request: *req}, from: from})
		return
	}
	if last := t.newest(); last == nil || !last.takes(call.Label{}, from, c.now) {
		t.runs.Push(timedRun{run{slab: new(call.Slab), own: true, since: c.now, from: from, clockChecked: true}, c.replica.awake()})
	}
	t.newest().slab.AddRequest(req)
	t.count++
}

// decideTimedBets goes on with the bets for which the clock has been checked, and reports whether it left any
// of those. Each is looked up again, since its key may have been decided meanwhile.
func (c *calls) decideTimedBets() (more bool) {
	t := &c.timedBets
	if t.count == 0 {
		return false
	}
	checkedAfter, agreed := c.replica.clockCheckedAfter()
	for started := 0; t.count > 0; {
		first := t.runs.At(0)
		switch {
		case c.now.Since(first.since) > MaxWait || !agreed && c.replica.deciding():
			t.count -= first.left()
			first.each(func(q *queued) { c.refuse(q, noAgreedClock.Code, noAgreedClock.Detail) })
		case !c.replica.deciding() || first.arrived >= checkedAfter:
			return false
		case started >= backlogPerDispatch:
			return true
		default:
			t.count -= c.group.fill(&first.run)
		}
		if first.left() == 0 {
			t.runs.Pop()
		}
		started += c.startGroup()
	}
	return false
}

// clockCheckedAfter returns the latest moment, by Time.Awake, such that readings taken after it
// make a majority that agrees with this node's wall clock. agreed is clockAgreedLately.
func (g *group) clockCheckedAfter() (moment lease.Instant, agreed bool) {
	clocks := g.wallClocks(g.cfg.Lease)
	moment = quorum.Agreed(g.members, func(n topology.NodeID) lease.Instant {
		switch {
		case n == g.cfg.Self:
			return g.now.Awake
		case clocks.Agree(g.cfg.Self, n):
			return g.node(n).ClockAfter
		}
		return 0
	})
	return moment, g.clockAgreedLately()
}

// clockAgreedLately reports whether a bet should wait for new readings. It allows for older ones than a decision does,
// since those of a voter that keeps stalling are too old for a part of every round.
func (g *group) clockAgreedLately() bool {
	return g.wallClocks(g.cfg.Lease).Agreed(g.members, g.cfg.Self) || g.wallClocks(MaxWait).Agreed(g.members, g.cfg.Self)
}
