package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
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

// timedBet is a bet with a notAfter that waits at the owner for such readings.
type timedBet struct {
	queued
	arrived lease.Instant // By Time.Awake.
}

// awaitClockCheck holds a bet that is ready to be decided.
func (c *calls) awaitClockCheck(req *schema.Request, from topology.NodeID) {
	q := queued{Call: Call{Request: *req}, since: c.now, from: from, clockChecked: true}
	if c.timedBets.Len() >= maxHeld {
		c.turnAway(&q)
		return
	}
	c.timedBets.Push(timedBet{q, c.replica.awake()})
}

// decideTimedBets goes on with the bets for which the clock has been checked, and reports whether it left any
// of those. Each is looked up again, since its key may have been decided meanwhile.
func (c *calls) decideTimedBets() (more bool) {
	if c.timedBets.Len() == 0 {
		return false
	}
	checkedAfter, agreed := c.replica.clockCheckedAfter()
	for n := 0; c.timedBets.Len() > 0; n++ {
		switch bet := c.timedBets.At(0); {
		case c.now.Since(bet.since) > MaxWait || !agreed && c.replica.deciding():
			c.refuse(&bet.queued, noAgreedClock.Code, noAgreedClock.Detail)
		case !c.replica.deciding() || bet.arrived >= checkedAfter:
			return false
		case n >= backlogPerDispatch:
			return true
		default:
			c.start(&bet.queued)
		}
		c.timedBets.Pop()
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
