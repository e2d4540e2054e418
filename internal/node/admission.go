package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Calls wait for the loop in queues of three kinds. Each replica has one for
// suspensions and resolves, which goes first, and one for its bets, so a hot market
// can overflow only its own. Reads of whole pages have one for the node, because
// each may take as long as a thousand bets.
const (
	// A queue takes a burst of up to maxQueued. But one that has not been empty
	// for standingAfter is not absorbing a burst, only adding delay, and is cut
	// to maxStanding until it has been.
	maxQueued     = 32 << 10
	maxStanding   = 256
	standingAfter = 100 * time.Millisecond

	// maxForwards bounds the Forwards that wait for one replica. Further ones are
	// dropped, and their senders repeat them.
	maxForwards = 2 << 10

	// The loop is late if it has not ticked for lateAfter, which is more than a tick and a rest.
	lateAfter               = 20 * time.Millisecond
	giveWayStep, giveWayFor = 4 * time.Millisecond, 100 * time.Millisecond
)

var busy = shard.Answer{Code: shard.Overloaded, Detail: "the node has more requests than it can take", RetryAfter: standingAfter}

// callQueue is guarded by the inbox's lock.
type callQueue struct {
	calls []addressedCall // Those before head have been taken.
	head  int
	since lease.Instant // When it was last empty.
}

func (in *inbox) queueFor(c *addressedCall) *callQueue {
	switch {
	case c.Request.Op.Urgent():
		return &c.to.urgent
	case c.Request.Limit > 0:
		return &in.pages
	}
	return &c.to.queue
}

func (q *callQueue) len() int { return len(q.calls) - q.head }

func (q *callQueue) offer(c *addressedCall, now lease.Instant) bool {
	switch waiting := q.len(); {
	case c.Request.Op == ledger.Place && int64(waiting) >= c.to.room.Load():
		return false
	case waiting == 0:
		q.since = now
	case waiting >= maxQueued, waiting >= maxStanding && now.Since(q.since) > standingAfter:
		return false
	}
	q.calls = append(q.calls, *c)
	return true
}

// take moves up to limit calls to the end of into.
func (q *callQueue) take(into []addressedCall, limit int) []addressedCall {
	taken := q.calls[q.head:min(q.head+limit, len(q.calls))]
	into, q.head = append(into, taken...), q.head+len(taken)
	if q.head > len(q.calls)/2 {
		left := copy(q.calls, q.calls[q.head:])
		clear(q.calls[left:])
		q.calls, q.head = q.calls[:left], 0
	}
	return into
}

// giveWay holds its caller while the loop is late. Even a refusal costs something, and
// Go has no priorities: left alone, enough streams would take the cores from the loop,
// and the node would lose its leases while it refused bets at full speed.
func (n *Node) giveWay() {
	for range giveWayFor / giveWayStep {
		if late := n.loop.sinceTick(); late < lateAfter || late > stuckAfter {
			return
		}
		time.Sleep(giveWayStep)
	}
}
