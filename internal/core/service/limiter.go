package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A write has met the rule for load before it gets to a replica: see package line. This file has the bounds that hold
// all the same, for reads, for errands, and for the writes of many entrances together.

// maxHeld bounds the memory of each place where calls wait. It is over the widest windows of two
// entrances. Changes of status have as much again.
const maxHeld = 256 << 10

// turnAway refuses a call for which there is no room. Without an owner, the load is not
// the cause, and to report an overload would send an operator looking for capacity.
func (c *calls) turnAway(q *queued) {
	if c.replica.OwnerAlive() {
		c.refuse(q, call.Overloaded, "too many requests are waiting for this market's shard")
	} else {
		c.refuse(q, call.Unavailable, call.WhyNoMoreCanWait)
	}
}

func (c *calls) turnAwayAll(r *run) { r.each(c.turnAway) }

func hasRoom(req *schema.Request, held int) bool {
	return held < maxHeld || held < mostHeld(essential(req))
}

func mostHeld(vital bool) int {
	if vital {
		return 2 * maxHeld
	}
	return maxHeld
}

// stands reports whether a token's queue is too slow for more of its calls to join. That happens only if the replica lacks
// the time even to look keys up, or has lost its lease. A write that has an owner always joins: its window bounds the queue.
func (c *calls) stands(own *tokenQueue[run], class call.Class) bool {
	if own.delay(c.now) <= maxQueueDelay || class.Vital || class.Paid {
		return false
	}
	return class.Reach != call.Nearest || !c.replica.OwnerAlive()
}
