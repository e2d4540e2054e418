package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

func stalled(m *said)   { m.Stalled = true }
func full(m *said)      { m.Full = true }
func restarted(m *said) { m.Trust = lease.Suspect }

func TestWhichReplicasAnOwnerCountsOn(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any { return r.tenure.followers.healthy(south) }, map[string]func(*replicaRig){
		"all is well: true":           func(*replicaRig) {},
		"silent: false":               func(r *replicaRig) { r.silent(south) },
		"restarted: false":            func(r *replicaRig) { r.reports(only(restarted, south), south) },
		"stalled: false":              func(r *replicaRig) { r.reports(only(stalled, south), south) },
		"its ledger is behind: false": func(r *replicaRig) { r.reports(only(func(m *said) { m.Behind = true }, south), south) },
		"its log is behind: false":    func(r *replicaRig) { r.log.last += behindEntries + 1 },
	})
}

func TestWhenAnEntryIsReleasedAndWhereItIsDurable(t *testing.T) {
	withBet := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		return r
	}
	outcomes(t, withBet, func(r *replicaRig) any { return fmt.Sprint(r.release.released, r.release.inBoth) }, map[string]func(*replicaRig){
		"a majority, in both regions: 3 3":   func(r *replicaRig) { r.acks(north2, south) },
		"both regions, no majority: 2 2":     func(r *replicaRig) { r.acks(south) },
		"a majority without South: 2 2":      func(r *replicaRig) { r.acks(north2, witness) },
		"one replica in South is heard: 2 2": func(r *replicaRig) { r.silent(south2); r.acks(north2, witness) },
		"South is silent: 3 2":               func(r *replicaRig) { r.silent(south, south2); r.acks(north2, witness) },
		"South is late: 3 2":                 func(r *replicaRig) { r.acks(north2, witness); r.run(3 * RenewEvery) },
		"South is back, and behind: 3 2": func(r *replicaRig) {
			r.silent(south, south2)
			r.acks(north2, witness)
			r.run(RenewEvery)
		},
		"only a learner in South has it: 2 2": func(r *replicaRig) {
			r.progress(south3).match = 3
			r.acks(north2, witness)
		},
	})
}

func TestAStandInBeginsAndEndsWithOneEventEach(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.acks(north2, witness)
	r.run(5 * RenewEvery)
	r.acks(south)
	r.run(5 * RenewEvery)
	var kinds []EventKind
	for _, e := range r.effects.Events {
		kinds = append(kinds, e.Kind)
	}
	r.want("events", kinds, []EventKind{EventStandIn, EventStandInOver})
}

func TestAReplicaWithCallsIsToldOnceThatItsCopyIsTheLastOneMissing(t *testing.T) {
	r := newOwnerRig(t)
	r.hear(south, &Forward{Requests: []ledger.Request{bet("a")}})
	r.TakeCalls(r.now)
	r.Seal(r.now)
	r.sync()
	to, notice := sentTo[*Notice](r)
	r.want("once the owner has synced", slices.Compact(to), "[south-1]")
	r.want("it is told", notice.Cursors, Cursors{Committed: 2, Released: 2, InBoth: 2, Near: 2, Paired: 3, Partner: south2})
	r.want("its partner is told that it waits", r.tenure.followers.cursors(r.progress(south2)).PartnerWaits, true)
	r.want("North is offered", r.tenure.followers.cursors(r.progress(north2)).Near, 0)
	r.want("a learner is offered", r.tenure.followers.cursors(r.progress(south3)).Near, 0)
	r.sync()
	r.want("with no news", receivers[*Notice](r), "[]")
	r.acks(north2)
	to, notice = sentTo[*Notice](r)
	r.want("once north-2 has synced", []any{to, notice.Cursors.Near}, "[[south-1] 3]")
	r.acks(south)
	r.want("after that", receivers[*Notice](r), "[]")
	r.silent(south2)
	r.want("with no partner", r.tenure.followers.cursors(r.progress(south)).Partner, topology.NodeID(0))
}

func TestTheWitnessIsSentAnEntryOnlyIfTheRegionsMayNeedIt(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any { return slices.Contains(receivers[*Append](r), witness) }, map[string]func(*replicaRig){
		"at once: false":               func(r *replicaRig) { r.place("a") },
		"the regions have it: false":   func(r *replicaRig) { r.place("a"); r.acks(north2, south); r.run(3 * RenewEvery) },
		"the regions are late: true":   func(r *replicaRig) { r.place("a"); r.pass(holdBackFor); r.sync() },
		"one in South is silent: true": func(r *replicaRig) { r.silent(south2); r.place("a") },
		"one in North is silent: true": func(r *replicaRig) { r.silent(north2); r.place("a") },
	})

	r := newOwnerRig(t)
	r.place("a")
	r.acks(north2, south)
	r.silent(south2)
	for _, want := range []bool{true, false} {
		r.place(fmt.Sprint(want))
		_, last := sentTo[*Append](r)
		r.want("the append brings the trim point", last.Trim != nil, want)
	}
}

func TestHowFarTheWitnessMayTrim(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.tenure.renew()
		if _, last := sentTo[*Renewal](r); last.Trim != nil { // The witness's comes last.
			return last.Trim.Index
		}
		return "nowhere"
	}, map[string]func(*replicaRig){
		"three full replicas have it: 3":          func(r *replicaRig) { r.place("a"); r.acks(north2, south) },
		"two and the witness have it: 2":          func(r *replicaRig) { r.place("a"); r.acks(south, witness) },
		"it is not committed: 1":                  func(r *replicaRig) { r.raft.committed = 1 },
		"the members changed after that: nowhere": func(r *replicaRig) { r.place("a"); r.acks(south, witness); r.group.membersAt = 3 },
	})
}

func TestWhomAnOwnerProbes(t *testing.T) {
	lagging := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		r.acks(north2, south2, witness)
		r.effects.Sends = nil
		return r
	}
	outcomes(t, lagging, func(r *replicaRig) any { return receivers[*Append](r) }, map[string]func(*replicaRig){
		"soon: [south-1]": func(r *replicaRig) { r.run(probeEvery) },
		"less and less often: [south-1 south-1 south-1 south-1 south-1]": func(r *replicaRig) { r.run(12 * probeEvery) },
		"not while it is silent: []":                                     func(r *replicaRig) { r.pass(probeEvery); r.silent(south); r.Tick(r.now) },
	})
}

func TestAnOwnerRenewsOnTheBeatAndEarlyForReads(t *testing.T) {
	r := newOwnerRig(t)
	rounds := func(after time.Duration, reads int) int {
		r.pass(after)
		for range reads {
			r.Submit(r.now, &Call{Request: as(ledger.Get, "a")})
		}
		r.TakeCalls(r.now)
		r.Tick(r.now)
		r.sync()
		return len(receivers[*Renewal](r)) / len(r.others())
	}
	r.want("idle", rounds(readRoundEvery, 0), 0)
	r.want("for reads", rounds(0, maxConfirmed+1), 1)
	for r.HasCalls() {
		r.want("for more, straight after", rounds(0, 0), 0)
	}
	r.want("for those, a little later", rounds(readRoundEvery, 0), 1)
	r.want("while they wait", rounds(readRoundEvery, 0), 0)
	r.reports(nil, r.others()...)
	r.want("more is left after one flush", r.Flush(r.now), true)
	r.want("answers", len(r.effects.Replies), maxConfirmed)
	r.want("on the beat", rounds(2*readRoundEvery, 0), 1)
}

func TestAnOwnerReadThatCannotBeConfirmedIsAnswered(t *testing.T) {
	for name, end := range map[string]func(*replicaRig){
		"it waits too long": func(r *replicaRig) { r.service.calls.now = r.now.Mono.Add(MaxWait + 1); r.service.calls.confirmReads() },
		"the owner goes":    func(r *replicaRig) { r.part(stepDown("")) },
	} {
		r := newOwnerRig(t)
		r.Submit(r.now, &Call{Request: as(ledger.Get, "a")})
		r.TakeCalls(r.now)
		end(r)
		r.want(name, len(r.effects.Replies) == 1 && r.effects.Replies[0].Answer.Code == Unavailable, true)
	}
}

func TestWhenAnOwnerDecidesAForwardedBet(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.hear(south, &Forward{Requests: []ledger.Request{bet("forwarded")}})
		r.TakeCalls(r.now)
		if r.Flush(r.now); len(receivers[*Refusal](r)) > 0 {
			return "refused"
		} else if r.Unsealed() {
			return "decided"
		} else if r.service.calls.queued() > 0 {
			return "queued"
		}
		return "dropped"
	}, map[string]func(*replicaRig){
		"all is well: decided":        func(*replicaRig) {},
		"it is handing over: dropped": func(r *replicaRig) { r.tenure.heir, r.tenure.heirSince = south3, r.now.Mono },
		"its lease has lapsed: queued": func(r *replicaRig) {
			r.tenure.lease = lease.Begin(north, time.Second, lease.Renewal{Length: time.Second}, 0)
		},
		"no clock agrees, and the bet has no deadline: decided": func(r *replicaRig) { r.now.Wall += 1e9 },
		"the sender is far behind: dropped": func(r *replicaRig) {
			for range behindEntries + 1 {
				r.tenure.followers.propose(nil)
			}
		},
		"South is alive and far behind: refused": func(r *replicaRig) {
			r.place("a")
			r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - 1)
			r.pass(1)
		},
	})
}

func TestALocalReadDoesNotWaitForALapsedLease(t *testing.T) {
	r := newOwnerRig(t)
	r.tenure.lease = lease.Begin(north, time.Second, lease.Renewal{Length: time.Second}, 0)
	r.Submit(r.now, &Call{Request: ledger.Request{Op: ledger.Read, Local: true}})
	r.want("answers", len(r.service.calls.out.Replies), 1)
}

func TestReadingsFromBeforeAJumpOfBothClocksDoNotAgreeWithIt(t *testing.T) {
	r := newOwnerRig(t)
	_, before := r.group.decisionTime()
	r.now.Mono, r.now.Wall = r.now.Mono.Add(time.Hour), r.now.Wall+ledger.Micros(time.Hour.Microseconds())
	r.observe(r.now)
	_, after := r.group.decisionTime()
	r.want("agreed before, and after", []bool{before, after}, []bool{true, false})
}

func TestALeaderThatWaitsForALostEntryPadsItsLog(t *testing.T) {
	r := newOwnerRig(t)
	r.trust.level, r.trust.vouchedBy = lease.Rejoining, r.log.last+5
	r.Tick(r.now)
	r.want("the end of the log", r.log.last, r.trust.vouchedBy)
}

func TestALargeBatchIsSealedWithoutWaiting(t *testing.T) {
	r, before := newOwnerRig(t), uint64(2)
	for i := 0; r.log.last == before && i < maxBatchBytes; i++ {
		r.Submit(r.now, &Call{Request: bet(fmt.Sprint(i))})
		r.TakeCalls(r.now)
	}
	if size := r.log.tailBytes; size < maxBatchBytes || size > 2*maxBatchBytes {
		t.Errorf("the log holds %d bytes", size)
	}
}

func TestANewOwnerSealsASmallBacklogAtOnceAndTakesALargeOneInSteps(t *testing.T) {
	aboutToServe := func(backlog int) *replicaRig {
		r := newLeaderRig(t, north)
		for i := range backlog {
			r.Submit(r.now, &Call{Request: bet(fmt.Sprint(i))})
			r.TakeCalls(r.now)
		}
		for _, n := range r.others() {
			r.tenure.followers.onAck(n, &Ack{Index: r.log.last})
		}
		return r
	}
	r := aboutToServe(10)
	if r.Flush(r.now); r.service.inFlight() != 10 || r.Unsealed() {
		t.Errorf("%d of 10 calls are decided, and unsealed is %v", r.service.inFlight(), r.Unsealed())
	}

	const large = 5 * backlogPerDispatch
	r = aboutToServe(large)
	if r.Flush(r.now); r.service.inFlight() == large {
		t.Error("one flush decided the whole of a large backlog")
	}
	for r.Flush(r.now) {
	}
	if r.service.inFlight() != large {
		t.Errorf("it stopped after %d of %d calls", r.service.inFlight(), large)
	}
}

func TestWhoseFullDiskStopsBets(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.tenure.judgeFitness()
		i := slices.IndexFunc(r.group.members.All(), func(n topology.NodeID) bool { return strings.Contains(r.tenure.followers.whyFull(), n.String()) })
		if i < 0 {
			return "nobody" + r.tenure.followers.whyFull()
		}
		return r.group.members.All()[i]
	}, map[string]func(*replicaRig){
		"one in South: nobody":                 func(r *replicaRig) { r.reports(only(full, south), south) },
		"both in South: nobody":                func(r *replicaRig) { r.reports(only(full, south, south2), south, south2) },
		"both, with no stand-in: south-1":      func(r *replicaRig) { r.cfg.StandInAfter = 0; r.reports(only(full, south, south2), south, south2) },
		"both, and north-2 is silent: south-1": func(r *replicaRig) { r.silent(north2); r.reports(only(full, south, south2), south, south2) },
		"those that were full are silent: nobody": func(r *replicaRig) {
			r.reports(only(full, south, south2), south, south2)
			r.silent(north2, south, south2)
		},
		"the owner, which has an heir: nobody":     func(r *replicaRig) { r.node(north).Full = true },
		"the owner, which has none: north-1":       func(r *replicaRig) { r.node(north).Full = true; r.silent(south, south2) },
		"the owner, whose heirs are full: north-1": func(r *replicaRig) { r.node(north).Full = true; r.reports(only(full, south, south2), south, south2) },
		"the witness, which can trim: nobody":      func(r *replicaRig) { r.silent(south); r.reports(only(full, witness), witness) },
		"the witness, which cannot: witness-1":     func(r *replicaRig) { r.silent(south, south2); r.reports(only(full, witness), witness) },
		"a witness that is silent: nobody":         func(r *replicaRig) { r.reports(only(full, witness), witness); r.silent(south, south2, witness) },
		"none, and South is silent: nobody":        func(r *replicaRig) { r.silent(south, south2) },
	})
}

func TestWhenAnOwnerStepsDownAlthoughItHasItsLease(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		if p := r.tenure.checkProgress(r.cfg.stallTimeout()); p != nil {
			return p.why + "."
		}
		return "."
	}, map[string]func(*replicaRig){
		"idle: .":                                            func(r *replicaRig) { r.run(3 * r.cfg.stallTimeout()) },
		"no room: its disk is full.":                         func(r *replicaRig) { r.SetExhausted(true) },
		"no sync: its disk has stalled.":                     func(r *replicaRig) { r.saver.began(2, 0); r.saver.syncedAt = 0 },
		"none, and it is needed: .":                          func(r *replicaRig) { r.place("a"); r.run(4 * r.cfg.stallTimeout()) },
		"for far longer: no majority is taking its entries.": func(r *replicaRig) { r.place("a"); r.run(4 * r.cfg.stallTimeout()); r.pass(1) },
		"no acknowledgements: no majority is taking its entries.": func(r *replicaRig) {
			r.view.dispensable = true
			r.place("a")
			r.run(r.cfg.stallTimeout())
			r.pass(1)
		},
		"followers that are always one entry behind: .": func(r *replicaRig) {
			for i := range 4 {
				r.place(fmt.Sprint(i))
				r.hear(north2, &Ack{Index: r.log.last - 1})
				r.hear(south, &Ack{Index: r.log.last - 1})
				r.run(r.cfg.stallTimeout() / 2)
			}
		},
	})
}

func TestToWhomAnOwnerWouldHandOver(t *testing.T) {
	// settled has the others report in some way, for long enough to count.
	settled := func(change func(*said), nodes ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) { r.Leave(); r.runWith(r.cfg.Settle, only(change, nodes...)) }
	}
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		if heir := r.Heir(); heir != 0 {
			return heir
		}
		return "nobody"
	}, map[string]func(*replicaRig){
		"it is the best: nobody":              func(r *replicaRig) { r.run(r.cfg.Settle) },
		"it is leaving: north-2":              settled(nil),
		"its disk is slow: north-2":           func(r *replicaRig) { r.node(north).Slow = peers.SlowDisk; r.run(r.cfg.Settle) },
		"its disk is full: north-2":           func(r *replicaRig) { r.node(north).Full = true; r.run(r.cfg.Settle) },
		"north-2 is just back: nobody":        func(r *replicaRig) { settled(stalled, north2)(r); r.run(r.cfg.Settle) },
		"north-2 has stalled: south-1":        settled(stalled, north2),
		"north-2 is not vouched for: south-1": settled(func(m *said) { m.Trust = lease.Rejoining }, north2),
		"all are resting: nobody": func(r *replicaRig) {
			r.Steer([]topology.NodeID{south, north})
			settled(func(m *said) { m.Resting = true }, five...)(r)
		},
		"north-2's clock has stopped: south-1": settled(func(m *said) { m.ClockOff = true }, north2),
		"north-2's date is wrong: south-1":     settled(func(m *said) { m.Clock.Offset -= time.Hour }, north2),
		"no majority could elect it: nobody":   settled(stalled, south, south2, witness),
		"only the witness is fit: nobody": func(r *replicaRig) {
			r.Steer([]topology.NodeID{witness})
			settled(func(m *said) { m.Resting = true }, north2, south, south2)(r)
		},
	})
}

func TestAShardIsReplaceableOnlyWithAnHeirAndAMajorityWithoutItsOwner(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any { r.tenure.judgeFitness(); return r.tenure.followers.replaceable() }, map[string]func(*replicaRig){
		"one is silent: true":    func(r *replicaRig) { r.silent(south) },
		"two are silent: false":  func(r *replicaRig) { r.silent(south, south2) },
		"all are resting: false": func(r *replicaRig) { r.reports(only(func(m *said) { m.Resting = true }, five...), r.others()...) },
	})
}

func TestAHandOverWaitsUntilTheLogIsOnItsWayToTheHeir(t *testing.T) {
	leaving := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.Leave()
		r.run(r.cfg.Settle)
		r.Submit(r.now, &Call{Request: bet("a")})
		r.TakeCalls(r.now)
		r.HandOver(r.now)
		return r
	}
	outcomes(t, leaving, func(r *replicaRig) any {
		if r.sync(); r.tenure != nil {
			return fmt.Sprint("deciding is ", r.service.deciding())
		}
		to, report := sentTo[*Report](r)
		return fmt.Sprint(len(to), " are told of ", report.Heir, " at ", report.End.Index)
	}, map[string]func(*replicaRig){
		"it has been sent: 4 are told of north-2 at 3":   func(*replicaRig) {},
		"it has not: deciding is false":                  func(r *replicaRig) { r.progress(north2).sent = 2 },
		"it goes as catch-up: deciding is false":         func(r *replicaRig) { r.progress(north2).bulk = true },
		"and has arrived: 4 are told of north-2 at 3":    func(r *replicaRig) { r.progress(north2).bulk = true; r.acks(north2) },
		"the heir lacks the grant: deciding is false":    func(r *replicaRig) { r.progress(north2).match, r.tenure.followers.lag.overdue = 1, 0 },
		"it is bound to another: deciding is false":      func(r *replicaRig) { r.group.peer(north2).standing.Promise.Holder = south },
		"it has missed some renewals: deciding is false": func(r *replicaRig) { r.group.peer(north2).standing.Promise.Until = r.now.Mono },
		"it never arrives: deciding is true":             func(r *replicaRig) { r.progress(north2).bulk = true; r.tenure.heirSince = 0 },
	})
}

func TestAWitnessThatLeadsPassesTheShardOn(t *testing.T) {
	wait := func(r *replicaRig, change func(topology.NodeID, *said)) {
		r.runWith(r.cfg.electionTime()+RenewEvery, change)
	}
	outcomes(t, func(t *testing.T) *replicaRig { return newLeaderRig(t, witness) }, func(r *replicaRig) any {
		if r.tenure != nil {
			return "it leads"
		} else if _, report := sentTo[*Report](r); report != nil && report.Heir != 0 {
			return report.Heir
		}
		return "it steps down"
	}, map[string]func(*replicaRig){
		"all have its log: north-1":             func(r *replicaRig) { r.acks(r.others()...); r.run(RenewEvery) },
		"the best does not yet: it leads":       func(r *replicaRig) { r.acks(south, south2); r.run(RenewEvery) },
		"the best never does: south-1":          func(r *replicaRig) { r.acks(south, south2); r.runWith(r.cfg.electionTime(), nil) },
		"North is not wholly healthy: south-1":  func(r *replicaRig) { r.acks(r.others()...); r.runWith(RenewEvery, only(stalled, north2)) },
		"nobody has its log: it leads":          func(r *replicaRig) { wait(r, nil) },
		"only a stalled replica does: it leads": func(r *replicaRig) { r.acks(south); wait(r, only(stalled, south)) },
		"only a resting one does: it steps down": func(r *replicaRig) {
			r.acks(south)
			r.runWith(r.cfg.electionTime(), only(func(m *said) { m.Resting = true }, south))
		},
		"too few are vouched for to elect another: it leads": func(r *replicaRig) {
			r.acks(south)
			wait(r, only(func(m *said) { m.Trust = lease.Rejoining }, north, north2, south2))
		},
		"they never will be, and all could vote: it steps down": func(r *replicaRig) {
			r.acks(south)
			r.tenure.since = 0
			wait(r, only(func(m *said) { m.Trust = lease.Rejoining }, north, north2, south2))
		},
		"they never will be, and one has lost its data: it leads": func(r *replicaRig) {
			r.acks(south)
			r.tenure.since = 0
			wait(r, only(func(m *said) { m.Trust, m.Memory = lease.Rejoining, lease.Lost }, north, north2, south2))
		},
	})
}

// newSwapRig has begun to swap south-2 for south-3, which is a learner from entry 3.
func newSwapRig(t *testing.T) *replicaRig {
	r := newOwnerRig(t)
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.run(RenewEvery)
	r.acks(r.others()...)
	return r
}

func TestASwapGoesOnOnlyWhenTheNewcomerIsReady(t *testing.T) {
	join := func(r *replicaRig) { r.acks(south3); r.run(RenewEvery); r.acks(north2, south, south2, witness) }
	outcomes(t, newSwapRig, func(r *replicaRig) any { _, ok := r.tenure.nextMembers(); return ok }, map[string]func(*replicaRig){
		"it has the log: true":                func(r *replicaRig) { r.reports(nil, south3); r.acks(south3) },
		"it lacks the change: false":          func(r *replicaRig) { r.reports(nil, south3) },
		"it has stalled: false":               func(r *replicaRig) { r.reports(only(stalled, south3), south3); r.acks(south3) },
		"it votes, and lacks the swap: false": join,
		"it is silent, and wanted: false":     func(r *replicaRig) { join(r); r.silent(south3) },
		"it is heard, and unwanted: false":    func(r *replicaRig) { join(r); r.Steer(five) },
		"it is silent, and unwanted: true":    func(r *replicaRig) { join(r); r.Steer(five); r.silent(south3) },
		"only an old voter lacks it: true":    func(r *replicaRig) { join(r); r.acks(south3); r.progress(south).match = 0 },
	})

	r := newSwapRig(t)
	r.want("the members on disk", r.saved().members, quorum.Members{Voters: five, Learners: []topology.NodeID{south3}})
	r.want("as of", r.saved().membersAt, 3)

	r = newLeaderRig(t, north)
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.run(RenewEvery)
	r.want("the log, before the grant has committed", r.log.last, 2)
}

// An operator may destroy a drained node on this word.
func TestWhenAShardIsInPlace(t *testing.T) {
	unaware := func(m *said) { m.Settled = Point{} }
	outcomes(t, func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.group.membersAt = 2
		r.reports(nil, r.others()...)
		return r
	}, func(r *replicaRig) any { return r.tenure.placed() }, map[string]func(*replicaRig){
		"all is well: true":                  func(*replicaRig) {},
		"a voter is unwanted: false":         func(r *replicaRig) { r.Steer(five[1:]) },
		"there is a learner: false":          func(r *replicaRig) { r.group.members.Learners = []topology.NodeID{south3} },
		"a swap is under way: false":         func(r *replicaRig) { r.group.members.Outgoing = five },
		"a change is proposed: false":        func(r *replicaRig) { r.tenure.followers.changeAt = 3 },
		"the grant is uncommitted: false":    func(r *replicaRig) { r.raft.committed = 1 },
		"one that answers is unaware: false": func(r *replicaRig) { r.reports(only(unaware, south), south) },
		"a silent one is: true":              func(r *replicaRig) { r.reports(only(unaware, south), south); r.silent(south) },
		"a silent majority is: false": func(r *replicaRig) {
			r.reports(only(unaware, five...), south, south2, witness)
			r.silent(south, south2, witness)
		},
	})
}

func TestAnIdleLogIsPaddedForAReplicaThatWaitsBeyondItsEnd(t *testing.T) {
	r, rejoining := newOwnerRig(t), only(func(m *said) { m.Trust = lease.Rejoining }, south)
	var added []uint64
	for range 9 {
		before := r.log.last
		r.runWith(3*probeEvery, rejoining)
		added = append(added, r.log.last-before)
		r.acks(r.others()...)
		r.reports(rejoining, south) // It has had no time to sync them.
	}
	r.want("entries", added, "[1 3 7 15 31 63 127 128 128]")
}

func TestARestartDuringASwapEndsTheEpoch(t *testing.T) {
	r := newSwapRig(t)
	r.acks(south3)
	r.run(RenewEvery)
	r.acks(r.others()...)
	r.Receive(r.now, Message{From: south, Boot: 2, Epoch: 1, Body: new(Report)})
	r.want("it leads", r.tenure != nil, false)
}

// Raft never goes back behind what a follower has acknowledged, so the move would wait for ever.
func TestALearnerThatRestartsOnAnEmptyDiskIsSentTheWholeLog(t *testing.T) {
	r := newSwapRig(t)
	r.acks(south3)
	hear := func(body Body) {
		r.Receive(r.now, Message{From: south3, Boot: 2, Epoch: 1, Body: body})
		r.sync()
	}
	r.effects = Effects{}
	hear(&Report{Trust: lease.Rejoining})
	r.place("a")
	var from []uint64 // Where each append to it starts.
	for len(r.effects.Sends) > 0 && len(from) < 10 {
		m := r.effects.Sends[0]
		r.effects.Sends = r.effects.Sends[1:]
		if a, ok := m.Body.(*Append); ok && m.To == south3 {
			if from = append(from, a.Prev.Index+1); a.Prev.Index == 0 {
				return
			}
			hear(&Ack{Index: a.Prev.Index, Rejected: true})
		}
	}
	t.Errorf("it was sent entries only from %v", from)
}

// A follower that took this for a waiver would vote for another while the lease held.
func TestAnOwnerThatIsAskedSaysThatItStillClaimsTheShard(t *testing.T) {
	r := newOwnerRig(t)
	r.hear(south3, &Report{Asking: true})
	to, m := sentTo[*Report](r)
	r.want("it answers", []any{to, m.Claims, m.Holder, m.BoundFor}, []any{"[south-3]", true, north, r.cfg.Lease})
	r.run(RenewEvery)
	r.want("it renews with its members alone", receivers[*Renewal](r), five[1:])
	r.hear(south3, &Ack{Index: 2})
	r.want("the stranger's copy counts up to", r.tenure.followers.match(south3), 0)
	r.hearIn(9, south3, new(Report))
	r.want("it leads after a stranger's higher epoch", r.tenure != nil, true)
}

func TestAnOwnerWithoutItsLeaseDecidesNothingThatWasWaiting(t *testing.T) {
	r := newOwnerRig(t)
	r.service.calls.waiting.add(&queued{Call: Call{Request: bet("a")}, since: r.now.Mono}, 0, seat{})
	r.pass(r.tenure.lease.Left(r.now.Mono) - 1)
	r.pass(1)
	r.want("it sealed", r.Seal(r.now), false)
	r.tenure.renew()
	r.reports(nil, r.others()...)
	r.want("once it is renewed", r.Seal(r.now), true)
}

func TestAnOwnerThatKeepsFailingBacksOff(t *testing.T) {
	r := newOwnerRig(t)
	r.view.dispensable = true
	r.place("a")
	r.run(r.cfg.stallTimeout() + RenewEvery)
	r.want("it may stand again at once", r.tenure != nil || r.election.free(r.now.Mono, lease.Promise{}), false)
	r.want("its next time-out", r.election.backedOff(time.Second), 2*time.Second)
	r.election.setbacks.Add(r.now.Mono)
	r.want("resting after one more setback", r.outlook.report().Resting, true)
	r.hearIn(2, north2, r.renewal(Cursors{}))
	r.want("its time-out once the shard takes bets", r.election.backedOff(time.Second), time.Second)
}

func TestCatchUpKeepsToItsOwnChannelUntilItIsNearlyDone(t *testing.T) {
	r := newOwnerRig(t)
	r.log.last = 4 * behindEntries
	for _, step := range []struct {
		lacks uint64
		bulk  bool
	}{{behindEntries, false}, {2 * behindEntries, true}, {behindEntries, true}, {behindEntries / 2, false}} {
		r.progress(south).match = r.log.last - step.lacks
		a := &Append{Prev: Point{Index: r.tenure.followers.match(south)}, Entries: make([]Entry, 1), Cursors: Cursors{Committed: 7}}
		r.tenure.followers.sendAppend(r.progress(south), a)
		r.want(fmt.Sprint("bulk and commit, ", step.lacks, " behind"), []any{a.Bulk, a.Cursors.Committed}, []any{step.bulk, 7})
	}
}

func TestAnyWitnessMayStandInAndWhatOneSkippedIsInBothRegions(t *testing.T) {
	r, witness2 := newOwnerRig(t), topology.Node(topology.Witness, 2)
	r.group.members.Voters = append(slices.Clone(five), witness2)
	r.group.peer(witness2)
	r.place("a")
	r.silent(south, south2)
	r.acks(north2, witness)
	r.want("released, and in both", []uint64{r.release.released, r.release.inBoth}, "[3 2]")
	r.hear(witness, &Ack{Index: 9, Base: Point{9, 1}})
	r.hear(witness, &Ack{Index: 3, Base: Point{3, 7}})
	r.want("after skips of entries that the owner never had", []uint64{r.tenure.followers.match(witness), r.release.inBoth}, "[3 2]")
	r.hear(witness, &Ack{Index: 3, Base: Point{3, 1}})
	r.hear(witness, &Ack{Index: 2, Base: Point{2, 1}})
	r.place("b")
	r.acks(north2, witness2)
	r.want("after a skip", r.release.inBoth, 3)
	r.want("a stand-in does not wait for the witness", releasable(5, copies{owner: 5, otherRegion: 5}, true), 5)
}

func TestAGrantVouchesForNobodyUntilItIsOnTheOwnersDisk(t *testing.T) {
	r := newLeaderRig(t, north)
	r.progress(south).vouchAt, r.tenure.followers.own.match = r.tenure.grantAt, 0
	r.want("before", r.tenure.followers.allowRejoins(r.tenure.grantAt), false)
	r.tenure.followers.own.match = r.tenure.grantAt
	r.want("after", []bool{r.tenure.followers.allowRejoins(r.tenure.grantAt), r.tenure.followers.allowRejoins(r.tenure.grantAt)}, "[true false]")
}

func TestWhoseClocksAnOwnerGoesBy(t *testing.T) {
	ahead := func(r *replicaRig, by, roundTrip time.Duration) {
		r.pass(r.cfg.Lease / 2)
		r.tenure.renew()
		r.pass(roundTrip)
		r.reports(func(_ topology.NodeID, m *said) { m.Clock.Offset, m.Clock.Delay = m.Clock.Offset-by, roundTrip }, r.others()...)
	}
	const over = lease.ClockTolerance + 50*time.Millisecond
	outcomes(t, newOwnerRig, func(r *replicaRig) any { _, agreed := r.group.decisionTime(); return agreed }, map[string]func(*replicaRig){
		"they agree: true":                    func(*replicaRig) {},
		"they did, long ago: false":           func(r *replicaRig) { r.silent(r.others()...) },
		"its own is ahead: false":             func(r *replicaRig) { ahead(r, over, 0) },
		"or the reports were that slow: true": func(r *replicaRig) { ahead(r, over, 50*time.Millisecond) },
	})
}

func TestASwapReplacesAVoterInTheNewcomersSite(t *testing.T) {
	r, north3 := newSwapRig(t), topology.Node(topology.North, 3)
	r.Steer([]topology.NodeID{north, south, south3, north3, witness})
	r.reports(nil, south3)
	r.acks(south3)
	next, _ := r.tenure.nextMembers()
	r.want("the voters", next.Voters, "[north-1 north-2 south-1 south-3 witness-1]")

	r.Receive(r.now, Message{From: south3, Boot: 2, Epoch: 1, Body: new(Ack)})
	r.place("a")
	r.acks(south, north2)
	r.want("with a learner that restarted, three voters commit", r.raft.committed, r.log.last)
}

func TestAMemberThatComesBackAsALearnerStartsAfresh(t *testing.T) {
	r := newOwnerRig(t)
	r.progress(south3).match = 99
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.run(RenewEvery)
	r.acks(north2, south)
	r.want("it is credited with", r.tenure.followers.match(south3), 0)
}

func TestALeaderWhoseLedgerIsFarBehindPassesTheShardOn(t *testing.T) {
	r := newLeaderRig(t, north)
	r.release.released = behindEntries + 1
	for _, n := range r.others() {
		r.hear(n, &Ack{Index: r.log.last})
	}
	r.tenure.judgeFitness()
	r.part(r.tenure.tryHandOver())
	_, report := sentTo[*Report](r)
	r.want("it named an heir", report != nil && report.Heir == north2, true)
}

// Its log may have been cut back in between, so what it synced then may be gone.
func TestAnOwnerForgetsHowFarItsOwnDiskWasInAnEarlierEpoch(t *testing.T) {
	r := newOwnerRig(t)
	r.part(stepDown(""))
	r.stand(lease.Majority)
	r.sync()
	for _, n := range r.others() {
		r.hear(n, &Vote{For: r.cfg.Boot, Trust: lease.Vouched})
	}
	r.want("it is credited with", r.tenure.followers.own.match, 0)
}

func TestARefusalOfEntriesCountsForNothing(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.hear(witness, &Ack{Index: 3, Base: Point{3, 1}, Rejected: true, Hint: Point{2, 1}})
	r.want("synced, and skipped", []uint64{r.tenure.followers.match(witness), r.tenure.followers.skipped}, "[2 0]")
}

func TestAnOwnerThatIsHandingOverChangesNoMembers(t *testing.T) {
	r := newOwnerRig(t)
	r.tenure.heir = north2
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.tenure.steerMembers()
	r.want("its log", r.log.last, 2)
}
