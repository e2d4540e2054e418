package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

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
		"it is the best: nobody": func(r *replicaRig) { r.run(r.cfg.Settle) },
		"it is leaving: north-2": settled(nil),
		"its disk is slow: north-2": func(r *replicaRig) {
			r.node(north).Slow = peers.SlowDisk
			r.runWith(r.cfg.Settle, only(func(m *said) { m.Quicker = true }, five...))
		},
		"its ledger is stuck: nobody":         func(r *replicaRig) { r.run(r.cfg.Settle); r.release.stuckFor = StuckAfter + 1 },
		"it stays stuck: north-2":             func(r *replicaRig) { r.run(r.cfg.Settle); r.release.stuckFor = 2*StuckAfter + 1 },
		"no other is quicker: nobody":         func(r *replicaRig) { r.node(north).Slow = peers.SlowLinks; r.run(r.cfg.Settle) },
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
		r.Submit(r.now, &call.Call{Request: bet("a")})
		r.TakeCalls(r.now)
		r.HandOver(r.now)
		return r
	}
	outcomes(t, leaving, func(r *replicaRig) any {
		if r.sync(); r.tenure != nil {
			return fmt.Sprint("deciding is ", r.deciding())
		}
		to, report := sentTo[*message.Report](r)
		return fmt.Sprint(len(to), " are told of ", report.Heir, " at ", report.End.Index)
	}, map[string]func(*replicaRig){
		"it has been sent: 4 are told of north-2 at 3":   func(*replicaRig) {},
		"it has not: deciding is false":                  func(r *replicaRig) { r.progress(north2).sent = 2 },
		"it goes as catch-up: deciding is false":         func(r *replicaRig) { r.progress(north2).bulk = true },
		"and has arrived: 4 are told of north-2 at 3":    func(r *replicaRig) { r.progress(north2).bulk = true; r.acks(north2) },
		"the heir lacks the grant: deciding is false":    func(r *replicaRig) { r.progress(north2).match, r.tenure.followers.lag.overdue = 1, 0 },
		"it is bound to another: deciding is false":      func(r *replicaRig) { r.group.peer(north2).standing.Promise.Holder = south },
		"it has missed some renewals: deciding is false": func(r *replicaRig) { r.group.peer(north2).standing.Promise.Until = r.now.Mono },
		"it never arrives: deciding is true":             func(r *replicaRig) { r.progress(north2).bulk = true; r.tenure.heirUntil = 0 },
	})
}

func TestAWitnessThatLeadsPassesTheShardOn(t *testing.T) {
	wait := func(r *replicaRig, change func(topology.NodeID, *said)) {
		r.runWith(r.cfg.electionTime()+RenewEvery, change)
	}
	outcomes(t, func(t *testing.T) *replicaRig { return newLeaderRig(t, witness) }, func(r *replicaRig) any {
		if r.tenure != nil {
			return "it leads"
		} else if _, report := sentTo[*message.Report](r); report != nil && report.Heir != 0 {
			return report.Heir
		}
		return "it steps down"
	}, map[string]func(*replicaRig){
		"all have its log: north-1":            func(r *replicaRig) { r.acks(r.others()...); r.run(RenewEvery) },
		"the best does not yet: it leads":      func(r *replicaRig) { r.acks(south, south2); r.run(RenewEvery) },
		"the best never does: south-1":         func(r *replicaRig) { r.acks(south, south2); r.runWith(r.cfg.electionTime(), nil) },
		"North is not wholly healthy: south-1": func(r *replicaRig) { r.acks(r.others()...); r.runWith(RenewEvery, only(stalled, north2)) },
		"no region can get ready: south-1": func(r *replicaRig) {
			r.acks(north, south)
			r.log.forget(r.log.place(r.log.last))
			for _, n := range r.others() {
				r.hear(n, &message.Report{Trust: lease.Vouched, End: shardlog.Point{Index: 1, Epoch: 1}, Behind: n == south2})
			}
			r.node(north).Slow = peers.SlowLinks
			r.Tick(r.now)
			r.sync()
		},
		"nobody has its log: it leads":          func(r *replicaRig) { wait(r, nil) },
		"only a stalled replica does: it leads": func(r *replicaRig) { r.acks(south); wait(r, only(stalled, south)) },
		"only a resting one does: it steps down": func(r *replicaRig) {
			r.acks(south)
			r.runWith(r.cfg.electionTime(), only(func(m *said) { m.Resting = true }, south))
		},
		"only a slow one does, and others soon will: it leads": func(r *replicaRig) {
			r.acks(south)
			wait(r, only(func(m *said) { m.Slow = peers.SlowLinks }, south))
		},
		"only a slow one ever does: it steps down": func(r *replicaRig) {
			r.acks(south)
			r.tenure.since = 0
			wait(r, only(func(m *said) { m.Slow = peers.SlowLinks }, south))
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

func TestALeaderWhoseLedgerIsFarBehindPassesTheShardOn(t *testing.T) {
	r := newLeaderRig(t, north)
	r.release.released = BehindEntries + 1
	for _, n := range r.others() {
		r.hear(n, &message.Ack{Index: r.log.last})
	}
	r.tenure.judgeFitness()
	r.part(r.tenure.tryHandOver())
	_, report := sentTo[*message.Report](r)
	r.want("it named an heir", report != nil && report.Heir == north2, true)
}

func TestAnHeirStandsAsSoonAsItHasTheOwnersLog(t *testing.T) {
	named := func(r *replicaRig, heir topology.NodeID, last uint64) {
		r.hear(north, &message.Report{Heir: heir, End: shardlog.Point{Index: last, Epoch: 1}})
	}
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.raft.epoch > 1 }, map[string]func(*replicaRig){
		"it has it: true":          func(r *replicaRig) { named(r, south, 5) },
		"it lacks an entry: false": func(r *replicaRig) { named(r, south, 6) },
		"the entry arrives: true": func(r *replicaRig) {
			named(r, south, 6)
			r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(1, 6, 6)})
		},
		"another is named: false": func(r *replicaRig) { named(r, south2, 5) },
		"in an earlier epoch: false": func(r *replicaRig) {
			r.following.promise = lease.Promise{}
			r.hearIn(0, north, &message.Report{Heir: south, End: shardlog.Point{Index: 5, Epoch: 1}})
		},
		"it is not vouched for: false":  func(r *replicaRig) { r.trust.level = lease.Rejoining; named(r, south, 5) },
		"it is no voter: false":         func(r *replicaRig) { r.group.members.Voters[2] = south3; named(r, south, 5) },
		"it is bound to another: false": func(r *replicaRig) { r.following.promise.Holder = north2; named(r, south, 5) },
	})
	r := newFollowerRig(t, north2)
	named(r, south, 5)
	r.want("the best of the others holds back for", r.standsAfter(nil), r.cfg.electionTime())
}

func TestOnlyReplicasThatAreHeardCanBeKnownToLackTheLog(t *testing.T) {
	lag := func(r *replicaRig, age time.Duration, nodes ...topology.NodeID) {
		r.tenure.followers.lag.appended(r.log.last+1, 1, r.now.Awake.Add(-age))
		r.raft.committed += lagEntries + 1
		for _, n := range r.others() {
			if !slices.Contains(nodes, n) {
				r.progress(n).match = r.raft.committed
			}
		}
	}
	outcomes(t, newOwnerRig, func(r *replicaRig) any { return r.tenure.followers.othersHaveLog() }, map[string]func(*replicaRig){
		"one lags: true":             func(r *replicaRig) { lag(r, maxLag, south) },
		"two lag: false":             func(r *replicaRig) { lag(r, maxLag, south, south2) },
		"only just: true":            func(r *replicaRig) { lag(r, downAfter/2, south, south2) },
		"those two are silent: true": func(r *replicaRig) { lag(r, maxLag, south, south2); r.silent(south, south2) },
	})
}
