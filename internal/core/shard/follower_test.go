package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

func newSouthRig(t *testing.T) *replicaRig { return newFollowerRig(t, south) }

func TestHowFarAReplicaReleasesByItself(t *testing.T) {
	paired := func(r *replicaRig) { r.hear(north, &Notice{Cursors{Paired: 4, Partner: south2}}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { r.sync(); return r.release.applied() }, map[string]func(*replicaRig){
		"only its copy is missing: 4": func(r *replicaRig) { r.hear(north, &Notice{Cursors{Near: 4}}) },
		"a late notice says less: 4": func(r *replicaRig) {
			r.hear(north, &Notice{Cursors{Near: 4}})
			r.hear(north, &Notice{Cursors{Near: 3}})
		},
		"not from its owner: 2":       func(r *replicaRig) { r.hear(north2, &Notice{Cursors{Near: 4}}) },
		"its partner's is missing: 2": paired,
		"its partner has it: 4":       func(r *replicaRig) { paired(r); r.hear(south2, &Ack{Index: 5}); paired(r) },
		"its partner has some: 3":     func(r *replicaRig) { paired(r); r.hear(south2, &Ack{Index: 3}); r.hear(south2, &Ack{Index: 1}) },
		"its partner refused it: 2":   func(r *replicaRig) { paired(r); r.hear(south2, &Ack{Index: 5, Rejected: true}) },
		"another has it: 2":           func(r *replicaRig) { paired(r); r.hear(south3, &Ack{Index: 5}) },
		"its last partner had it: 2": func(r *replicaRig) {
			paired(r)
			r.hear(south2, &Ack{Index: 5})
			r.hear(north, &Notice{Cursors{Paired: 4, Partner: south3}})
		},
		"the offer was for the last: 2": func(r *replicaRig) {
			paired(r)
			r.hear(north, &Notice{Cursors{Partner: south3}})
			r.hear(south3, &Ack{Index: 5})
		},
		"its log may differ there: 3": func(r *replicaRig) { r.raft.matched = 3; r.hear(north, &Notice{Cursors{Near: 5}}) },
	})
}

func TestAFollowerAcknowledgesToItsPartnerOnlyIfThatWaits(t *testing.T) {
	for waits, want := range map[bool]string{true: "[north-1 south-2]", false: "[north-1]"} {
		r := newSouthRig(t)
		r.hear(north, &Append{Prev: Point{5, 1}, Entries: emptyEntries(1, 6, 6), Cursors: Cursors{Partner: south2, PartnerWaits: waits}})
		r.sync()
		r.want("acknowledgements", receivers[*Ack](r), want)
	}
}

func TestAFollowerCommitsOnlyWhatTheOwnerHasAndItKnowsToMatch(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { return fmt.Sprint(r.raft.committed, r.release.released, r.release.inBoth) }, map[string]func(*replicaRig){
		"a renewal: 4 3 3":            func(r *replicaRig) { r.hear(north, r.renewal(Cursors{Committed: 4, Released: 3, InBoth: 3})) },
		"a late one: 2 2 2":           func(r *replicaRig) { r.hear(north, r.renewal(Cursors{Committed: 1})) },
		"one from a new owner: 2 4 2": func(r *replicaRig) { r.hearIn(2, north2, r.renewal(Cursors{Committed: 4, Released: 4})) },
		"the old owner's are dropped: 5 5 5": func(r *replicaRig) {
			r.hear(north, r.renewal(Cursors{Committed: 9, Released: 9, InBoth: 9}))
			r.hearIn(2, north2, r.renewal(Cursors{}))
		},
		"another says that the members changed: 2 2 2": func(r *replicaRig) { r.reports(only(func(m *said) { m.Settled = Point{4, 1} }, south2), south2) },
		"and there is no owner: 4 2 2": func(r *replicaRig) {
			r.pass(r.cfg.Lease)
			r.reports(only(func(m *said) { m.Settled = Point{4, 1} }, south2), south2)
		},
	})
}

func TestAWriteOfReplacedEntriesDoesNotMakeTheNewOnesDurable(t *testing.T) {
	r := newSouthRig(t)
	r.hear(north, &Append{Prev: Point{5, 1}, Entries: emptyEntries(1, 6, 7)})
	r.Flush(r.now)
	r.hearIn(2, north2, &Append{Prev: Point{3, 1}, Entries: emptyEntries(2, 4, 7)})
	r.want("synced", r.log.synced, 3)
	r.Flush(r.now)
	r.Synced(r.now)
	r.want("after the old write", r.log.synced, 3)
	r.Synced(r.now)
	r.want("after the new one", r.log.synced, 7)
}

func TestAReplicaStopsRatherThanMixTwoHistories(t *testing.T) {
	for name, arrange := range map[string]func(*replicaRig) *Append{
		"before the entries": func(*replicaRig) *Append { return &Append{Prev: Point{2, 2}} },
		"among them":         func(*replicaRig) *Append { return &Append{Prev: Point{1, 1}, Entries: emptyEntries(2, 2, 3)} },
		"in what it applied before a crash lost its commit index": func(r *replicaRig) *Append {
			for i := uint64(3); i <= 4; i++ {
				r.want("applying", r.service.ledger.Apply(i, 1, nil, nil), nil)
			}
			return &Append{Prev: Point{3, 1}, Entries: emptyEntries(2, 4, 4)}
		},
	} {
		r := newSouthRig(t)
		func() {
			defer func() { r.want(name, recover(), ErrDiverged) }()
			r.hearIn(2, north2, arrange(r))
		}()
	}
}

func TestAReplicaShowsOnlyWhatItKnowsToBeReleased(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { return fmt.Sprint(r.release.horizon().Index, r.service.durableIn(2) != 0) }, map[string]func(*replicaRig){
		"all is well: 2 true":                       func(*replicaRig) {},
		"more is released than applied: 2 true":     func(r *replicaRig) { r.release.released = 4 },
		"it applied more before a restart: 1 false": func(r *replicaRig) { r.release.released = 1 },
		"it is not vouched for: 0 true":             func(r *replicaRig) { r.trust.level = lease.Rejoining },
	})
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		r.place("a")
		return fmt.Sprint(receivers[*Forward](r), len(r.effects.Replies))
	}, map[string]func(*replicaRig){
		"a bet: [north-1] 0":                 func(*replicaRig) {},
		"while it is far behind: [] 0":       func(r *replicaRig) { r.release.released += behindEntries + 1 },
		"once its promise has run out: [] 0": func(r *replicaRig) { r.pass(r.cfg.Lease); r.Tick(r.now) },
		"before the owner takes bets: [] 0":  func(r *replicaRig) { r.hearIn(2, north2, &Renewal{Renewal: lease.Renewal{Length: time.Second}}) },
		"once the owner has let go: [] 0":    func(r *replicaRig) { r.reports(nil, north) },
		"before it is vouched for: [] 1":     func(r *replicaRig) { r.trust.level = lease.Rejoining },
	})
}

func TestAWaitingCallIsForwardedOnceToEachOwner(t *testing.T) {
	r := newSouthRig(t)
	r.place("a")
	for i, owner := range []topology.NodeID{north, north, north2, north2} {
		r.hearIn(topology.Epoch(1+i/2), owner, r.renewal(Cursors{}))
		r.sync()
	}
	r.want("forwards", receivers[*Forward](r), "[north-1 north-2]")
}

func TestWhatBindsAVoter(t *testing.T) {
	request := func(r *replicaRig, epoch topology.Epoch, from topology.NodeID) {
		r.hearIn(epoch, from, &VoteRequest{End: r.log.end(), Length: r.cfg.Lease})
		r.sync()
	}
	stall := func(r *replicaRig, d time.Duration) { r.observe(Time{Mono: r.now.Mono.Add(d), Awake: r.now.Awake}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { return receivers[*Vote](r) }, map[string]func(*replicaRig){
		"its promise: []":                   func(r *replicaRig) { request(r, 2, north2) },
		"until that runs out: [north-2]":    func(r *replicaRig) { r.pass(r.cfg.Lease - 1); request(r, 2, north2); r.pass(1); r.sync() },
		"or the owner waives it: [north-2]": func(r *replicaRig) { r.reports(nil, north); request(r, 2, north2) },
		"its vote: [north-2]":               func(r *replicaRig) { r.pass(r.cfg.Lease); request(r, 2, north2); request(r, 3, south2) },
		"its own stall: []":                 func(r *replicaRig) { stall(r, time.Minute); request(r, 2, north2) },
		"which shortens no promise: []": func(r *replicaRig) {
			r.hear(north, &Renewal{Renewal: lease.Renewal{Length: lease.Longest}})
			stall(r, time.Millisecond)
			r.pass(lease.Longest / 2)
			request(r, 2, north2)
		},
		"but not once the owner was silent: [north-2]": func(r *replicaRig) { r.pass(peers.SilentAfter); stall(r, time.Minute); request(r, 2, north2) },
		"for one lease more: [north-2]":                func(r *replicaRig) { stall(r, time.Minute); r.pass(r.cfg.Lease); request(r, 2, north2) },
	})

	r := newSouthRig(t)
	r.pass(r.cfg.Lease)
	r.hearIn(2, north2, &VoteRequest{End: r.log.end(), Length: r.cfg.Lease})
	r.Flush(r.now)
	r.want("votes before the sync", receivers[*Vote](r), "[]")
	r.want("on its way to the disk", []any{r.saved().epoch, r.saved().vote}, "[2 north-2]")

	r = newSouthRig(t)
	r.hearIn(2, north2, r.renewal(Cursors{}))
	r.sync()
	r.want("the epoch of a new owner, on disk", r.saved().epoch, 2)
}

// standsAfter has a replica that hears all but north-1 seek an owner. It returns how soon it stands.
func (r *replicaRig) standsAfter(change func(topology.NodeID, *said)) any {
	for waited := time.Duration(0); waited < 2*time.Second; waited += RenewEvery {
		for _, n := range r.others()[1:] {
			r.reports(change, n)
		}
		if r.Tick(r.now); r.election.campaign != nil {
			return waited
		}
		r.pass(RenewEvery)
	}
	return "never"
}

func TestWhenAReplicaStands(t *testing.T) {
	resting := only(func(m *said) { m.Resting = true }, five...)
	for name, c := range map[string]struct {
		self    topology.NodeID
		arrange func(*replicaRig)
		reports func(topology.NodeID, *said)
		want    any
	}{
		"the best":                   {north2, nil, nil, 400 * time.Millisecond},
		"the third":                  {south2, nil, nil, 400*time.Millisecond + 2*headStart},
		"one that is leaving":        {north2, (*replicaRig).Leave, nil, "never"},
		"if all the others rest too": {north2, (*replicaRig).Leave, resting, 400*time.Millisecond + headStart},
		"one whose date is wrong":    {north2, nil, only(func(m *said) { m.Clock.Offset -= time.Hour }, five...), "never"},
		"one whose clock races":      {north2, nil, only(func(m *said) { m.ClockOff, m.Resting = true, true }, five...), "never"},
		"one that nobody hears":      {north2, nil, only(func(m *said) { m.Hears = nil }, five...), "never"},
		"while the others are bound": {north2, nil, only(func(m *said) { m.Holder, m.BoundFor = north, time.Second }, five...), "never"},
		"while they are stalled":     {north2, nil, only(stalled, south, south2), "never"},
	} {
		r := newFollowerRig(t, c.self)
		if c.arrange != nil {
			c.arrange(r)
		}
		r.want(name, r.standsAfter(c.reports), c.want)
	}
}

func TestACandidateOutbidsEveryEpochAndAllowsForTheSlowestVoter(t *testing.T) {
	r := newFollowerRig(t, south2)
	r.pass(r.cfg.Lease)
	for n, lastSync := range map[topology.NodeID]time.Duration{north: time.Hour, south: 200 * time.Millisecond, north2: time.Hour, witness: 0} {
		r.hearIn(7, n, &Report{Stalled: n == north2})
		r.node(n).LastSync = lastSync
	}
	r.silent(north)
	r.stand(lease.Majority)
	r.want("its epoch", r.raft.epoch, 8)
	timeout := r.cfg.electionTime() + 400*time.Millisecond
	r.want("what it tells rivals", []any{r.outlook.report().Holder, r.outlook.report().BoundFor, r.outlook.report().Claims}, []any{south2, timeout, true})
	for range 2 {
		r.want("resting", r.outlook.report().Resting, false)
		r.pass(r.election.campaign.timeout + 1)
		r.election.expire(r.now.Mono, r.raft.epoch)
		r.want("it gave up, and pauses", r.election.campaign == nil && !r.election.free(r.now.Mono, lease.Promise{}), true)
		r.stand(lease.Majority)
	}
	r.want("resting after two failures", r.outlook.report().Resting, true)
}

func TestACandidateThatStallsGivesItsVotersLonger(t *testing.T) {
	for stall, want := range map[time.Duration]time.Duration{time.Second: 1300 * time.Millisecond, time.Hour: 2 * lease.Longest} {
		r := newSouthRig(t)
		r.stand(lease.Majority)
		r.observe(Time{Mono: r.now.Mono.Add(stall), Awake: r.now.Awake})
		r.want("its time-out", r.election.campaign.timeout, want)
	}
}

func TestAnHeirStandsAsSoonAsItHasTheOwnersLog(t *testing.T) {
	named := func(r *replicaRig, heir topology.NodeID, last uint64) {
		r.hear(north, &Report{Heir: heir, End: Point{last, 1}})
	}
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.raft.epoch > 1 }, map[string]func(*replicaRig){
		"it has it: true":          func(r *replicaRig) { named(r, south, 5) },
		"it lacks an entry: false": func(r *replicaRig) { named(r, south, 6) },
		"the entry arrives: true": func(r *replicaRig) {
			named(r, south, 6)
			r.hear(north, &Append{Prev: Point{5, 1}, Entries: emptyEntries(1, 6, 6)})
		},
		"another is named: false": func(r *replicaRig) { named(r, south2, 5) },
		"in an earlier epoch: false": func(r *replicaRig) {
			r.following.promise = lease.Promise{}
			r.hearIn(0, north, &Report{Heir: south, End: Point{5, 1}})
		},
		"it is not vouched for: false":  func(r *replicaRig) { r.trust.level = lease.Rejoining; named(r, south, 5) },
		"it is no voter: false":         func(r *replicaRig) { r.group.members.Voters[2] = south3; named(r, south, 5) },
		"it is bound to another: false": func(r *replicaRig) { r.following.promise.Holder = north2; named(r, south, 5) },
	})
	r := newFollowerRig(t, north2)
	named(r, south, 5)
	r.want("the best of the others holds back for", r.standsAfter(nil), r.cfg.electionTime())
}

func TestARestartedReplicaVotesOnlyOnceItHasSyncedTheEntryThatVouchesForIt(t *testing.T) {
	outcomes(t, func(t *testing.T) *replicaRig {
		r := newSouthRig(t)
		r.trust.level, r.trust.vouchedBy, r.raft.committed = lease.Rejoining, 4, 4
		return r
	}, func(r *replicaRig) any { r.Flush(r.now); return r.trust.level == lease.Vouched }, map[string]func(*replicaRig){
		"it has: true":                       func(*replicaRig) {},
		"the entry is not committed: false":  func(r *replicaRig) { r.raft.committed = 3 },
		"its entry may be another: false":    func(r *replicaRig) { r.raft.matched = 3 },
		"it is not synced: false":            func(r *replicaRig) { r.log.synced = 3 },
		"its disk still says lost: false":    func(r *replicaRig) { r.trust.noteLoss(); r.Flush(r.now) },
		"its disk no longer says lost: true": func(r *replicaRig) { r.trust.noteLoss(); r.sync() },
	})
}

func TestWhatAReplicaSaysOfItsMemory(t *testing.T) {
	suspect := func(r *replicaRig) { r.trust.level = lease.Suspect }
	renew := func(r *replicaRig) { r.Reincarnate(r.cfg.Incarnation.Renewed(9)) }
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		return [...]string{lease.Intact: "intact", lease.Old: "old", lease.Lost: "lost"}[r.outlook.report().Memory]
	}, map[string]func(*replicaRig){
		"its disk was rolled back: old":    func(r *replicaRig) { suspect(r); renew(r) },
		"but it has caught up: intact":     func(r *replicaRig) { renew(r) },
		"it had lost data before: lost":    func(r *replicaRig) { suspect(r); r.trust.noteLoss(); renew(r) },
		"it retires on that disk: lost":    func(r *replicaRig) { suspect(r); renew(r); r.Retire() },
		"it retires in good order: intact": func(r *replicaRig) { r.Retire() },
	})
	r := newSouthRig(t)
	suspect(r)
	r.want("retiring twice", []bool{r.Retire(), r.Retire()}, "[true false]")
	r.sync()
	r.want("the loss is on disk", r.saved().vouchedIncarnation, ^r.cfg.Incarnation)
}

func TestWhatKeepsAReplicaThatHasMovedOutAwake(t *testing.T) {
	movedOut := func(t *testing.T) *replicaRig { return newReplicaRig(t, south3) }
	outcomes(t, movedOut, func(r *replicaRig) any { return fmt.Sprint(r.Needed(r.now, false), r.Needed(r.now, true)) }, map[string]func(*replicaRig){
		"nothing: false false":                 func(*replicaRig) {},
		"a call: true true":                    func(r *replicaRig) { r.place("a") },
		"a read from its disk: true true":      func(r *replicaRig) { r.service.calls.lookUp(new(queued)) },
		"a chunk of old entries: true true":    func(r *replicaRig) { r.history.load(ReadCatchUp, 1) },
		"a renewal that it refused: true true": func(r *replicaRig) { r.trust.level = lease.Suspect; r.hear(north, r.renewal(Cursors{})) },
		"an owner that it follows: true true":  func(r *replicaRig) { r.following.owner = north },
		"an epoch that it leads: true true":    func(r *replicaRig) { r.tenure = new(tenure) },
		"a log: false true":                    func(r *replicaRig) { r.log.last = 1 },
		"being asked: false true":              func(r *replicaRig) { r.hear(north, &Report{Asking: true}) },
	})
}

func TestWhichShardsTakeAnOperatorsPermission(t *testing.T) {
	permit := func(r *replicaRig) { r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north}}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.election.permission.Given() }, map[string]func(*replicaRig){
		"one that takes bets: false":         permit,
		"one whose owner is silent: true":    func(r *replicaRig) { r.pass(peers.SilentAfter); permit(r) },
		"one whose owner cannot serve: true": func(r *replicaRig) { r.following.serving = false; permit(r) },
		"one that has since found an owner: false": func(r *replicaRig) {
			r.pass(peers.SilentAfter)
			permit(r)
			r.hearIn(2, north2, r.renewal(Cursors{}))
		},
	})
}

func TestARecoveryJumpsPastAnyEpochThatTheLostNodesMayHaveUsed(t *testing.T) {
	const year = ledger.Micros(365 * 24 * time.Hour / time.Microsecond)
	first := afterRecovery(5, 50*year)
	if later := afterRecovery(5, 51*year); later <= first+recoveryEpochs {
		t.Errorf("a second recovery from the same log went to %d, and the first to %d", later, first)
	}
	if again := afterRecovery(first, -year); again != first+recoveryEpochs {
		t.Errorf("with a wrong clock, it went from %d to %d", first, again)
	}
}

// newStrandedRig is a witness that has trimmed entries which South lacks. North is given up.
func newStrandedRig(t *testing.T) *replicaRig {
	r := newFollowerRig(t, witness)
	r.hear(north, &Append{Prev: Point{5, 1}, Trim: &TrimPoint{Point: Point{5, 1}}, Cursors: Cursors{Committed: 5, Released: 5, InBoth: 5}})
	r.log.forget(5)
	r.sync()
	r.pass(r.cfg.Lease)
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, north2}, AcceptLoss: true})
	for n, index := range map[topology.NodeID]uint64{south: 2, south2: 3} {
		at := Point{index, 1}
		r.hear(n, &Report{End: at, Committed: &TrimPoint{Point: at, Members: quorum.Members{Voters: five, Learners: []topology.NodeID{south3}}, Grant: Grant{Epoch: 1, Owner: n}}})
	}
	return r
}

// To rewind is to give up records for good.
func TestAWitnessRewindsOnlyIfNoRemainingReplicaCanHaveItsEntries(t *testing.T) {
	outcomes(t, newStrandedRig, func(r *replicaRig) any { r.Tick(r.now); return r.log.last }, map[string]func(*replicaRig){
		"none has: 3":                 func(*replicaRig) {},
		"one has: 5":                  func(r *replicaRig) { r.hear(south, &Report{End: Point{5, 1}}) },
		"one is silent: 5":            func(r *replicaRig) { r.silent(south) },
		"loss is not accepted: 5":     func(r *replicaRig) { r.election.permission.AcceptLoss = false },
		"only a former member has: 3": func(r *replicaRig) { r.hear(south3, &Report{End: Point{5, 1}}) },
		"only a dead one had: 3": func(r *replicaRig) {
			r.hear(north2, &Report{End: Point{5, 1}, Committed: &TrimPoint{Point: Point{4, 1}}})
			r.silent(north2)
		},
	})

	r := newStrandedRig(t)
	r.saver.began(5, r.now.Awake)
	r.Tick(r.now)
	r.Synced(r.now)
	r.want("synced, by a write from before", r.log.synced, 0)
	r.sync()
	st := r.saved()
	r.want("on disk", []any{st.committed, st.inBoth, st.members.Learners, st.grant.Owner}, "[3 3 [south-3] south-2]")
	r.want("released", r.release.released, 3)
	r.want("as a voter", r.trust.voter(), lease.Voter{Node: witness, Trust: lease.Suspect, Memory: lease.Lost})
}

func TestAWitnessTrimsWhatItHasAndSkipsWhatItLacks(t *testing.T) {
	trim := func(r *replicaRig, index uint64, voters []topology.NodeID) {
		m := r.renewal(Cursors{Committed: index})
		m.Trim = &TrimPoint{Point: Point{index, 1}, Members: quorum.Members{Voters: voters}, Grant: Grant{Epoch: 1, Owner: north}}
		r.hear(north, m)
	}
	outcomes(t, func(t *testing.T) *replicaRig { return newFollowerRig(t, witness) }, func(r *replicaRig) any {
		r.sync()
		w, st := r.effects.Writes[len(r.effects.Writes)-1], r.saved()
		return fmt.Sprint("base ", w.Base.Index, ", members at ", st.membersAt, ", ", r.log.tail.Len(), " in memory, granted to ", st.grant.Owner)
	}, map[string]func(*replicaRig){
		"it has them: base 4, members at 0, 1 in memory, granted to north-1":           func(r *replicaRig) { trim(r, 4, five) },
		"some are not synced: base 3, members at 0, 2 in memory, granted to north-1":   func(r *replicaRig) { r.log.synced = 3; trim(r, 4, five) },
		"it lacks them: base 9, members at 9, 0 in memory, granted to north-1":         func(r *replicaRig) { trim(r, 9, five) },
		"it is no member there: base 5, members at 0, 0 in memory, granted to north-1": func(r *replicaRig) { trim(r, 9, five[:4]) },
	})
}

func TestAReplicaRefusesToStartFromStorageThatMakesNoSense(t *testing.T) {
	for name, saved := range map[string][]byte{
		"a newer format":          append([]byte{stateVersion + 1}, new(state).encode()[1:]...),
		"a commit beyond the log": (&state{committed: 1, members: three}).encode(),
	} {
		if _, err := New(Config{Self: north}, Stored{State: saved}, nil, ledger.NewMemIndex(), Time{}, new(Effects)); err == nil {
			t.Errorf("it started with %s", name)
		}
	}
}

func TestWhomAReplicaAsksForReportsAndWhen(t *testing.T) {
	r := newSouthRig(t)
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.hear(topology.Node(topology.North, 3), new(Report))
	for _, step := range []struct {
		after time.Duration
		want  string
	}{{RenewEvery, "[]"}, {peers.SilentAfter, "[north-1 north-2 south-2 south-3 witness-1]"}, {1, "[]"}} {
		r.pass(step.after)
		r.Tick(r.now)
		to, m := sentTo[*Report](r)
		r.want("asked", to, step.want)
		r.want("for an answer", m == nil || m.Asking, true)
	}
	for _, n := range []topology.NodeID{south2, south3} {
		r.hear(n, &Report{Asking: true})
	}
	r.want("it answers only those that its beat would miss", receivers[*Report](r), "[south-3]")
}

func TestWhatAFollowerAnswers(t *testing.T) {
	r := newSouthRig(t)
	r.hear(north, &Append{Entries: emptyEntries(1, 1, 1)})
	r.sync()
	_, ack := sentTo[*Ack](r)
	r.want("an entry that it has long had", ack, &Ack{Index: 1})
	r.hearIn(0, north2, r.renewal(Cursors{}))
	r.want("a deposed owner", receivers[*Report](r), "[north-2]")
	r.hear(north, &Renewal{Vouch: Vouch{Boot: r.cfg.Boot, Index: 9}})
	r.want("after a late offer to vouch for it, it is", r.outlook.report().Trust, lease.Vouched)
	r.SetExhausted(true)
	r.want("stalled, with no room", r.outlook.report().Stalled, true)
}

func TestACampaignEndsWithItsEpochOrWhenAnotherWinsThat(t *testing.T) {
	for _, epoch := range []topology.Epoch{2, 3} {
		r := newSouthRig(t)
		r.stand(lease.Majority)
		if epoch == r.raft.epoch {
			r.hear(north2, r.renewal(Cursors{}))
		} else {
			r.adopt(epoch)
		}
		r.want(fmt.Sprint("standing in epoch ", epoch), r.outlook.report().Claims, false)
	}
}

func TestARecoveryWaitsOutAnyPromiseThatABootForgot(t *testing.T) {
	r := newFollowerRig(t, north2)
	r.election.bootedAt = r.now.Mono
	r.pass(r.cfg.Lease)
	gone := topology.Node(topology.North, 3)
	r.Steer(append(five[1:5:5], gone))
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, gone}})
	r.want("it stands after", r.standsAfter(only(restarted, five...)), lease.Longest-r.cfg.Lease)
}

func TestAFullReplicaNeverRewinds(t *testing.T) {
	r := newStrandedRig(t)
	r.cfg.Self = south
	r.want("stranded", r.outlook.stranded(), false)
}

func TestLearningOfAChangeOfMembersShutsOutEarlierOwners(t *testing.T) {
	r := newSouthRig(t)
	r.pass(r.cfg.Lease)
	r.hearIn(3, south2, &Report{Settled: Point{4, 1}})
	r.want("its epoch", r.raft.epoch, 3)
}

func TestAWriteFromBeforeASkipDoesNotMakeTheSkipDurable(t *testing.T) {
	r := newFollowerRig(t, witness)
	r.hear(north, &Append{Prev: Point{5, 1}, Entries: emptyEntries(1, 6, 9)})
	r.Flush(r.now)
	trim := &TrimPoint{Point: Point{7, 2}, Members: quorum.Members{Voters: five}}
	r.hearIn(2, north2, &Append{Prev: trim.Point, Trim: trim})
	r.Synced(r.now)
	r.want("base, and synced", []uint64{r.log.base.Index, r.log.synced}, "[7 0]")
}

func TestTheCommitIndexIsSavedNowAndThenAndReadBackAtBoot(t *testing.T) {
	r := newSouthRig(t)
	for _, step := range []struct {
		after time.Duration
		saved uint64
	}{{checkpointEvery / 2, 0}, {checkpointEvery / 2, 6}, {checkpointEvery / 2, 6}} {
		r.pass(step.after)
		last := r.log.last
		r.hear(north, &Append{Prev: Point{last, 1}, Entries: emptyEntries(1, last+1, last+1), Cursors: Cursors{Committed: last, Released: last, InBoth: last}})
		r.sync()
		r.want("on disk", r.saved().committed, step.saved)
	}
	stored := Stored{State: new(r.saved()).encode(), Last: 6, Epochs: []Point{{1, 1}}}
	s, err := New(r.cfg, stored, nil, ledger.NewMemIndex(), Time{}, new(Effects))
	r.want("released at boot", []any{s.release.released, err}, "[6 <nil>]")
}

func TestOneFlushAppliesABoundedAmount(t *testing.T) {
	r, entries := newSouthRig(t), emptyEntries(1, 6, 9)
	for i := range entries {
		entries[i].Data = append([]byte{entryVouch}, make([]byte, maxApplyBytes/2)...)
	}
	r.hear(north, &Append{Prev: Point{5, 1}, Entries: entries})
	r.sync()
	r.hear(north, &Notice{Cursors{Committed: 9, Released: 9}})
	r.want("more is left, and applied", []any{r.Flush(r.now), r.release.applied()}, "[true 7]")
}

// Otherwise a promise could be dated before its renewal, or an owner could act on a lease that had run out.
func TestEveryEntryPointGoesByTheTimeThatItIsGiven(t *testing.T) {
	for name, enter := range map[string]func(*Shard, Time){
		"Receive":   func(s *Shard, now Time) { s.Receive(now, Message{From: south, Boot: 1, Body: new(Ack)}) },
		"Submit":    func(s *Shard, now Time) { s.Submit(now, &Call{Request: bet("a")}) },
		"Synced":    func(s *Shard, now Time) { s.saver.began(0, 0); s.Synced(now) },
		"Finish":    func(s *Shard, now Time) { s.Finish(now, &Read{then: func() {}}) },
		"Recover":   func(s *Shard, now Time) { s.Recover(now, lease.Permission{}) },
		"Seal":      func(s *Shard, now Time) { s.Seal(now) },
		"Flush":     func(s *Shard, now Time) { s.Flush(now) },
		"Tick":      (*Shard).Tick,
		"TakeCalls": (*Shard).TakeCalls,
		"HandOver":  (*Shard).HandOver,
	} {
		r := newOwnerRig(t)
		enter(r.Shard, Time{Mono: r.now.Mono.Add(time.Minute), Awake: r.now.Awake.Add(time.Minute)})
		r.want("it leads a minute later, after "+name, r.tenure != nil, false)
	}
}

func TestADeposedOwnerVouchesForNobody(t *testing.T) {
	r := newSouthRig(t)
	r.trust.level = lease.Suspect
	r.hearIn(0, north2, &Renewal{Vouch: Vouch{Boot: r.cfg.Boot, Index: 1}})
	r.want("its trust", r.trust.level, lease.Suspect)
}

func TestWhereAFollowerSaysThatAStandInsEntryIsDurable(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { r.release.inBoth = 1; return r.service.durableIn(2) == topology.BothRegions }, map[string]func(*replicaRig){
		"its owner is in the other region: true":   func(*replicaRig) {},
		"that owner has yet to sync it all: false": func(r *replicaRig) { r.following.serving = false },
		"its owner is in this region: false":       func(r *replicaRig) { r.following.owner = south2 },
	})
}
