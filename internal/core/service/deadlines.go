package service

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A machine that is frozen, as a paused virtual one is, stops both its clocks. It wakes with a wall clock that
// is slow by the length of the freeze, and with readings of its peers' clocks that still look new and still agree.
// Nothing on the machine can tell. So a bet that looks timely is decided only once a majority has agreed with
// the owner's clock, by readings that were taken after the bet had reached the cluster. model/readings.pml checks this.
//
// The client's clock is no substitute for the readings: the client may have been frozen on the same host.
//
// They cost a round trip only if the bet has nothing else to wait for:
//
//   - A call keeps the moment of its arrival. So the readings that come while it waits for its debit, or for an election, count.
//   - A replica that forwards a bet reads its own clock as it does. If it is in the other
//     region, the rest of a majority is the owner's neighbour, which is a fraction of a millisecond away.
//   - Beside three witnesses that is one too few. So the replica also has its own neighbour second the forward, with a reading.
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

// wantsReadings reports whether a slab's bets are likely to need them. Whether a limit counts a bet shows only in its debit, which is too late to ask.
func (c *calls) wantsReadings(slab *call.Slab) bool {
	return slab.Timed || (slab.Unpaid || slab.Paid) && c.payments.metLimits
}

// mayCheckClock reports whether this replica decides, and new readings are likely to agree with it. If not, clockIsAgreed refuses the bet.
func (sv *Service) mayCheckClock() bool {
	return sv.deciding() && (sv.intakeNow().agreed || sv.tenure.ClockAgreedLately())
}

// arrival says which readings of the voters' clocks are known to be later than a call. The zero value says that none is.
type arrival struct {
	at lease.Instant // The call was at this replica by then, by Time.Awake.
	// seenBy, unless it is zero, forwarded the call with a reading that agreed with this replica's clock.
	seenBy topology.NodeID
	serial uint64 // Of that forward.
}

// isNoLater compares two of a replica's serials. Another boot's are far from either.
func isNoLater(serial, than uint64) bool { return than-serial < 1<<20 }

// seconded is the newest Second of one replica's forwards that agreed with the owner's clock. It was
// read after every call in its forward, or an earlier one, had reached the cluster.
type seconded struct {
	by      topology.NodeID
	serial  uint64
	checked lease.Instant // As a timedLane's, for the calls that it covers.
}

func (s *seconded) covers(serial uint64) bool { return s.by != 0 && isNoLater(serial, s.serial) }

func (s *seconded) take(from topology.NodeID, serial uint64) {
	if s.by != from {
		*s = seconded{by: from}
	}
	s.serial = serial
}

func (sv *Service) onSecondWanted(from topology.NodeID, m *message.SecondWanted) {
	if owner := sv.replica.ForwardTo(); owner != 0 {
		sv.replica.Send(owner, &message.Second{Of: from, Serial: m.Serial, Wall: sv.now.Wall})
	}
}

func (sv *Service) onSecond(from topology.NodeID, m *message.Second) {
	if sv.replica.ClockAgrees(from, m.Wall) {
		sv.calls.timedBets.laneFor(m.Of).seconded.take(from, m.Serial)
	}
}

// ClocksWanted says which questions for the time would help the bets at an owner: those that are
// asked no earlier than these moments, by Time.Awake.
type ClocksWanted struct {
	OfAll       lease.Instant
	OfNeighbors lease.Instant // These bets lack little else, and so are in a hurry.
}

// timedBets holds the bets that wait at the owner for such readings.
type timedBets struct {
	// There is a lane for each seenBy. Their waits differ by a round trip, so none may stand behind another.
	lanes  []*timedLane
	count  int
	wanted ClocksWanted
}

type timedLane struct {
	seenBy topology.NodeID
	// runs are in the order of their arrivals. A bet that has been debited came a round trip ago, and lacks only the last
	// of its readings. Behind one that has just come, it would wait a round trip more.
	runs fifo.Queue[run]
	// checked is the latest arrival that a majority's readings are known to follow. That stays true, whatever the clocks do next.
	checked  lease.Instant
	seconded seconded
}

// placeFor returns how many runs came no later than a moment.
func (l *timedLane) placeFor(at lease.Instant) int {
	return sort.Search(l.runs.Len(), func(i int) bool { return l.runs.At(i).arrival.at > at })
}

func (l *timedLane) insert(r run) {
	place := l.placeFor(r.arrival.at)
	l.runs.Push(r)
	for i := l.runs.Len() - 1; i > place; i-- {
		*l.runs.At(i) = *l.runs.At(i - 1)
	}
	*l.runs.At(place) = r
}

func (t *timedBets) laneFor(seenBy topology.NodeID) *timedLane {
	for _, lane := range t.lanes {
		if lane.seenBy == seenBy {
			return lane
		}
	}
	t.lanes = append(t.lanes, &timedLane{seenBy: seenBy})
	return t.lanes[len(t.lanes)-1]
}

// checked reports whether a majority has agreed with the replica's clock since an arrival.
func (t *timedBets) checked(c *calls, a arrival) bool {
	lane := t.laneFor(a.seenBy)
	latest, seenBy := &lane.checked, [2]topology.NodeID{a.seenBy}
	if a.seenBy != 0 && lane.seconded.covers(a.serial) {
		latest, seenBy[1] = &lane.seconded.checked, lane.seconded.by
	}
	if *latest < a.at {
		*latest = c.replica.ClockCheckedAfter(seenBy)
	}
	return a.at != 0 && a.at <= *latest
}

// anySeen reports whether a bet waits that came with a reading.
func (t *timedBets) anySeen() bool {
	return slices.ContainsFunc(t.lanes, func(lane *timedLane) bool { return lane.seenBy != 0 && lane.runs.Len() > 0 })
}

// want has the node ask for the readings that an arrival needs.
func (t *timedBets) want(a arrival) {
	t.wanted.OfAll = max(t.wanted.OfAll, a.at)
	if a.seenBy != 0 {
		t.wanted.OfNeighbors = max(t.wanted.OfNeighbors, a.at)
	}
}

// submit takes a slab of bets that has come to an owner, and wants readings. Those that are yet to be debited wait
// for both at once. Nor do those without deadlines wait here, since some may have no limit either.
func (t *timedBets) submit(c *calls, r run) {
	switch {
	case t.checked(c, r.arrival):
		c.enqueue(r)
	case r.slab.Unpaid, !r.slab.Timed:
		t.want(r.arrival)
		c.enqueue(r)
	default:
		t.add(c, r)
	}
}

func (t *timedBets) add(c *calls, r run) {
	if t.count >= maxHeld {
		c.turnAwayAll(&r)
		return
	}
	t.want(r.arrival)
	t.laneFor(r.arrival.seenBy).insert(r)
	t.count += r.left()
}

// addOne takes a bet whose call is waiting already. Those of one token that come together share a new slab.
func (t *timedBets) addOne(c *calls, q *queued, from topology.NodeID) {
	sent, arrived := &call.Call{Request: q.Request}, cmp.Or(q.arrival, arrival{at: c.host.awake()})
	lane := t.laneFor(arrived.seenBy)
	if place := lane.placeFor(arrived.at); place > 0 && t.count < maxHeld {
		if last := lane.runs.At(place - 1); last.takes(LabelOf(sent), from, arrived, c.now) {
			last.add(sent, arrived)
			t.want(arrived)
			t.count++
			return
		}
	}
	t.add(c, run{slab: SlabOf(sent), end: 1, own: true, since: c.now, from: from, arrival: arrived})
}

func (t *timedBets) giveUp(refuse func(*queued)) {
	for _, lane := range t.lanes {
		for ; lane.runs.Len() > 0; lane.runs.Pop() {
			lane.runs.At(0).each(refuse)
		}
	}
	t.count = 0
}

// release queues the bets for which the clock has been checked, and those for which it no longer can be.
// Each is then looked up, since its key may have been decided meanwhile.
func (t *timedBets) release(c *calls) {
	if t.count == 0 {
		return
	}
	mayCheck := c.host.mayCheckClock()
	for _, lane := range t.lanes {
		for ; lane.runs.Len() > 0; lane.runs.Pop() {
			first := lane.runs.At(0)
			expired := c.now.Since(first.since) > MaxWait
			if mayCheck && !expired && !t.checked(c, first.arrival) {
				break
			}
			if t.count -= first.left(); expired {
				first.each(func(q *queued) { c.refuse(q, noAgreedClock.Code, noAgreedClock.Detail) })
			} else {
				c.enqueue(*first)
			}
		}
	}
}
