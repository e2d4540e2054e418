package replica

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// congestedRig is an owner with twenty entries that south-1 lacks, of which it has been sent the first.
func congestedRig(t *testing.T) *replicaRig {
	r := newOwnerRig(t)
	r.node(south).Congested = true
	for i := range 20 {
		r.place(strconv.Itoa(i))
	}
	return r
}

// appendsToSouth takes what has been sent to south-1, and returns the number of entries in each append.
func (r *replicaRig) appendsToSouth() (sizes []int) {
	for _, m := range r.effects.Sends {
		if a, ok := m.Body.(*message.Append); ok && m.To == south {
			sizes = append(sizes, len(a.Entries))
		}
	}
	r.effects.Sends = nil
	return sizes
}

// runCongested lets time pass, in which the other replicas keep up.
func (r *replicaRig) runCongested(d time.Duration) {
	r.acks(north2, south2, witness)
	r.runWith(d, only(func(m *said) { m.Congested = true }, south))
}

func (r *replicaRig) southAcks() []int {
	r.effects.Sends = nil
	r.hear(south, &message.Ack{Index: r.progress(south).sent})
	return r.appendsToSouth()
}

func TestACongestedFollowerIsSentWhatItCanTakeInGoodTime(t *testing.T) {
	r := congestedRig(t)
	r.want("at first", r.appendsToSouth(), []int{1})
	r.runCongested(throttledTrip / 5)
	r.want("after a quick answer", r.southAcks(), []int{4})
	r.runCongested(2 * throttledTrip)
	r.want("after a slow one", r.southAcks(), []int{3})
	r.node(south).Congested = false
	r.want("once the queue has gone", r.southAcks(), []int{9})
	r.southAcks()
	r.southAcks()
	r.place("a")
	r.place("b")
	r.want("having caught up", r.appendsToSouth(), []int{1, 1})
}

func TestAThrottledAppendIsSentAgainOnlyIfItWasLost(t *testing.T) {
	r := congestedRig(t)
	r.appendsToSouth()
	r.runCongested(time.Second)
	r.want("the largest probe", slices.Max(r.appendsToSouth()), 0)
	r.hear(south, &message.Ack{Index: 3, Rejected: true, Hint: shardlog.Point{Index: 2, Epoch: 1}})
	r.runCongested(time.Second)
	r.want("once one is refused", slices.Max(r.appendsToSouth()), 1)
}

func TestANewOwnerSendsALostAppendAgainAtOnce(t *testing.T) {
	r := newLeaderRig(t, north)
	congested := only(func(m *said) { m.Congested = true }, south)
	r.runWith(RenewEvery, congested)
	r.place("a")
	r.hear(south, &message.Ack{Index: 2})
	r.runWith(2*probeEvery, congested)
	r.appendsToSouth()
	r.hear(south, &message.Ack{Index: r.progress(south).sent, Rejected: true, Hint: shardlog.Point{Index: 2, Epoch: 1}})
	r.runWith(RenewEvery, congested)
	r.want("as soon as a probe is refused", r.appendsToSouth(), []int{1})
}

func TestAnOwnerRefusesBetsWhileMostVotersAreFarBehind(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.run(MaxWait - RenewEvery)
	r.want("at first", r.Status().Waiting, "")
	r.run(3 * RenewEvery)
	r.want("later", r.Status().Waiting, "refusing bets, because most voters are more than 2s behind")
	r.acks(north2, south)
	r.want("once they have caught up", r.Status().Waiting, "")
}

func TestAfterABacklogBetsAreLetInOnlyAsFastAsEntriesLeave(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.runWith(MaxWait+2*RenewEvery, only(func(m *said) { m.Congested = true }, south, south2, witness))
	r.acks(r.others()...)
	for _, id := range []string{"sent at once", "held back", "refused"} {
		r.pass(time.Millisecond)
		r.place(strings.ReplaceAll(id, " ", "-"))
	}
	r.want("the last entry", r.log.last, 5)
}

func TestAThrottleEndsUnderLoadOnceThePathIsClear(t *testing.T) {
	for name, c := range map[string]struct{ behind, entryBytes int }{
		// The tail's start moves on during each round trip, so a follower that was sent only what lies before it would never get there.
		"just behind the tail": {tailEntries, 1},
		// An append holds no more than one read, and the log grows by more than that in a round trip.
		"far behind on a busy shard": {2 * tailEntries, MaxBatchBytes - 1},
	} {
		r := congestedRig(t)
		disk := r.log.disk.(*fakeLog)
		body := make([]byte, max(c.entryBytes-shardlog.ChainedHeader, 0))
		grow := func(entries int) {
			for range entries {
				r.tenure.followers.propose(shardlog.EntryVouch, body)
				for index := uint64(len(disk.entries)) + 1; index <= r.log.last; index++ {
					disk.entries = append(disk.entries, fromRaft(r.log.cached(index)))
				}
				r.acks(north2, south2, witness)
			}
		}
		grow(c.behind)
		r.node(south).Congested = false
		for trip := 0; r.progress(south).throttle.on; trip++ {
			if trip == 20 {
				t.Fatalf("%s: it is still throttled, %d entries behind", name, r.log.last-r.progress(south).match)
			}
			r.run(throttledTrip / 10)
			grow(4)
			r.southAcks()
			finishReads(&r.effects)
			r.tenure.followers.resume()
		}
	}
}

func TestACrowdIsSealedInSmallBatchesOnlyIfBetsDependOnACongestedPath(t *testing.T) {
	congest := func(nodes ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) { r.runWith(RenewEvery, only(func(m *said) { m.Congested = true }, nodes...)) }
	}
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		before := r.log.last
		for i := range 20 {
			r.Submit(r.now, &call.Call{Request: bet(strconv.Itoa(i))})
		}
		r.TakeCalls(r.now)
		r.Seal(r.now)
		return r.log.last > before+1
	}, map[string]func(*replicaRig){
		"a majority is clear: false": congest(south, south2),
		"none is: true":              congest(south, south2, witness),
	})
}

// A new owner has sent the other region nothing yet, so the path there looks wide.
func TestASlowLaggardIsNoWayRoundANarrowPath(t *testing.T) {
	southIs := func(slow peers.Cause, lacks uint64) func(*replicaRig) {
		return func(r *replicaRig) {
			for i := range 2 * lagEntries {
				r.place(strconv.Itoa(i))
			}
			r.acks(north2, witness)
			r.tenure.followers.openedAfter = r.log.last
			r.reports(only(func(m *said) { m.Congested = true }, north2), north2)
			r.reports(func(_ topology.NodeID, m *said) {
				m.Slow = slow
				m.End.Index -= lacks
			}, south, south2)
		}
	}
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		return []bool{widthsOf(r.tenure.followers).dependsOnNarrowPath(), r.tenure.followers.batchBytes() < MaxBatchBytes}
	}, map[string]func(*replicaRig){
		"starved, and far behind: [true true]":     southIs(peers.Starved, 2*lagEntries),
		"starved, and close behind: [false false]": southIs(peers.Starved, lagEntries),
		"well, and far behind: [false false]":      southIs(peers.Well, 2*lagEntries),
	})
}

func TestResolvesLeaveBetsATurnOnANarrowPath(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.runWith(MaxWait+2*RenewEvery, only(func(m *said) { m.Congested = true }, south, south2, witness))
	r.acks(r.others()...)
	sent, bets := 0, 0
	taken := func(req schema.Request) bool {
		before := r.log.last
		r.pass(time.Millisecond)
		r.Submit(r.now, &call.Call{Request: req})
		r.TakeCalls(r.now)
		r.Seal(r.now)
		r.sync()
		return r.log.last > before
	}
	for range 4 {
		for range 50 { // The resolves always come first.
			sent++
			taken(as(schema.Resolve, strconv.Itoa(sent)))
		}
		if sent++; taken(bet(strconv.Itoa(sent))) {
			bets++
		}
		r.acks(r.others()...)
	}
	r.want("bets taken", bets, 2)
}

func TestALongCatchUpStartsSlowly(t *testing.T) {
	r := newOwnerRig(t)
	for i := range 2 * lagEntries {
		r.place(strconv.Itoa(i))
	}
	r.appendsToSouth()
	r.hear(south, &message.Ack{Index: 3, Rejected: true, Hint: shardlog.Point{Index: 2, Epoch: 1}})
	r.want("at first", r.appendsToSouth(), []int{1})
	r.want("once that is answered", r.southAcks(), []int{4})
}

// An owner first offers an empty replica the entries that its last boot lacked. It refuses those, and has them only at the very end.
func TestARefusedAppendIsNotTakenForAQueue(t *testing.T) {
	r := newOwnerRig(t)
	f, p := r.tenure.followers, r.progress(south)
	for i := range 2 * lagEntries {
		r.place(strconv.Itoa(i))
	}
	p.onBulk = stamp{r.log.last, r.now.Awake}
	r.hear(south, &message.Ack{Index: 3, Rejected: true, Hint: shardlog.Point{Index: 2, Epoch: 1}})
	r.southAcks()
	r.run(2 * throttledTrip)
	r.want("overdue", f.overdueOnBulk(p), false)
}

func TestReadsForAThrottledFollowerGrowOnlyWhileTheyCauseNoQueue(t *testing.T) {
	for trip, want := range map[time.Duration]int{backlogTrip / 3: maxAppendBytes, backlogTrip: catchUpBytes} {
		th, narrow := throttle{on: true, queues: true}, &peers.Facts{LatelyCongested: true}
		now := lease.Instant(time.Hour)
		for range 100 {
			read := make([]shardlog.Entry, max(th.read, catchUpBytes)>>10)
			for i := range read {
				read[i].Data = make([]byte, 1<<10)
			}
			th.fit(read, true, now)
			now = now.Add(trip)
			th.acknowledged(narrow, now)
		}
		if th.read != want || th.window != maxAppendBytes {
			t.Errorf("with trips of %v, a read is %d bytes, want %d, and the window is %d", trip, th.read, want, th.window)
		}
	}
}
