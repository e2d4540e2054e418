package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A write has met the rule for load before it gets to a replica: see package credit. This file
// has the bounds that hold all the same, for calls that need no credit or were given one by another node.

// maxHeld bounds the memory of each place where calls wait. Changes of status have as much again.
const maxHeld = 128 << 10

// WhyNoMoreCanWait explains the refusal of a call whose shard has no owner.
const WhyNoMoreCanWait = "no owner of this market's shard is taking requests, and no more can wait for one"

// turnAway refuses a call for which there is no room. Without an owner, the load is not
// the cause, and to report an overload would send an operator looking for capacity.
func (c *calls) turnAway(q *queued) {
	if c.replica.OwnerAlive() {
		c.refuse(q, call.Overloaded, "too many requests are waiting for this market's shard")
	} else {
		c.refuse(q, call.Unavailable, WhyNoMoreCanWait)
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

// stands reports whether a token's queue is too slow for more of its calls to join. That happens only if the replica
// lacks the time even to look keys up, or has lost its lease.
func (c *calls) stands(own *tokenQueue[run], class call.Class) bool {
	switch delay := own.delay(c.now); {
	case delay <= maxQueueDelay, class.Vital, class.Paid:
		return false
	case class.Reach == call.Nearest && c.replica.OwnerAlive():
		return delay > maxWriteDelay
	}
	return true
}
