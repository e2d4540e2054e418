package service

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A machine that is frozen, as a paused virtual one is, stops both its clocks. It wakes with a wall clock that
// is slow by the length of the freeze, and with readings of its peers' clocks that still look new and still agree.
// Nothing on the machine can tell. So, like an owner read, a bet that looks timely waits for a round trip: a
// majority must agree with the owner's clock by readings that were taken after the bet arrived.
//
// The sender's clock is no substitute for the readings: the sender may have been frozen on the same host.
//
// A debit only keeps its bet's notAfter. It is judged once, where the bet is placed.
//
// The wait is in front of the queue, so a slab of such bets is neither decoded nor looked up until it is over. That only saves
// work. The rule itself is in calls.decide, which sends back any bet that has come by another way, as after a failover.

func hasDeadline(req *schema.Request) bool { return req.Op == schema.Place && req.NotAfter != 0 }

// needsClockCheck is false for a bet that looks late, since a freeze cannot have made the clock fast.
func (sv *Service) needsClockCheck(req *schema.Request) bool {
	looksTimely := hasDeadline(req) && sv.now.Wall <= req.NotAfter
	return (looksTimely || sv.needsFreshTime(req)) && sv.mayCheckClock()
}

// mayCheckClock reports whether this replica decides, and new readings are likely to agree with it. If not, clockIsAgreed refuses the bet.
func (sv *Service) mayCheckClock() bool {
	return sv.deciding() && (sv.intakeNow().agreed || sv.tenure.ClockAgreedLately())
}

// timedBets holds the bets that wait at the owner for such readings, oldest first.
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

func (t *timedBets) add(c *calls, r run) {
	if t.count >= maxHeld {
		c.turnAwayAll(&r)
		return
	}
	t.runs.Push(timedRun{r, c.host.awake()})
	t.count += r.left()
}

// addOne takes a bet whose call is waiting already. Those of one token that come together share a new slab.
func (t *timedBets) addOne(c *calls, req *schema.Request, from topology.NodeID) {
	sent := &call.Call{Request: *req}
	label := LabelOf(sent)
	if last := t.newest(); last != nil && last.takes(label, from, c.now) && t.count < maxHeld {
		last.slab.Add(sent)
		t.count++
		return
	}
	t.add(c, run{slab: SlabOf(sent), own: true, since: c.now, from: from})
}

func (t *timedBets) giveUp(refuse func(*queued)) {
	for ; t.runs.Len() > 0; t.runs.Pop() {
		t.runs.At(0).each(refuse)
	}
	t.count = 0
}

// release queues the bets for which the clock has been checked, and those for which it no longer can be.
// Each is then looked up, since its key may have been decided meanwhile.
func (t *timedBets) release(c *calls) {
	if t.count == 0 {
		return
	}
	checkedAfter := c.replica.ClockCheckedAfter()
	for mayCheck := c.host.mayCheckClock(); t.count > 0; t.runs.Pop() {
		first := t.runs.At(0)
		expired := c.now.Since(first.since) > MaxWait
		if first.clockChecked = first.arrived < checkedAfter; !first.clockChecked && mayCheck && !expired {
			return
		}
		if t.count -= first.left(); expired {
			first.each(func(q *queued) { c.refuse(q, noAgreedClock.Code, noAgreedClock.Detail) })
		} else {
			c.enqueue(first.run)
		}
	}
}
