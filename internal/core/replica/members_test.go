package replica

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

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
		"it is silent, and another waits: true": func(r *replicaRig) {
			join(r)
			north3 := topology.Node(topology.North, 3)
			r.Steer([]topology.NodeID{north, north3, south, south3, witness})
			r.node(north3).HeardAt = r.now.Awake
			r.silent(south3)
		},
		"only an old voter lacks it: true": func(r *replicaRig) { join(r); r.acks(south3); r.progress(south).match = 0 },
	})

	r := newSwapRig(t)
	r.want("the members on disk", r.saved().Members, quorum.Members{Voters: five, Learners: []topology.NodeID{south3}})
	r.want("as of", r.saved().MembersAt, 3)

	r = newLeaderRig(t, north)
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.run(RenewEvery)
	r.want("the log, before the grant has committed", r.log.last, 2)
}

// The replica that it replaces frees its files, and may be its donor.
func TestASwapWaitsForAWholeCopy(t *testing.T) {
	says := func(change func(*said)) func(*replicaRig) {
		return func(r *replicaRig) { r.acks(south3); r.reports(only(change, south3), south3) }
	}
	outcomes(t, newSwapRig, func(r *replicaRig) any { _, ok := r.tenure.nextMembers(); return ok }, map[string]func(*replicaRig){
		"it has every volume: true":      says(func(*said) {}),
		"its store may lack some: false": says(func(m *said) { m.Unstored = 1 }),
		"it is still copying them: false": func(r *replicaRig) {
			says(func(*said) {})(r)
			r.progress(south3).whole = false
		},
	})
}

// An earlier owner may have proposed that the learner vote, having seen it catch up with what was trimmed by then.
func TestANewOwnerWithALearnerStopsTrimmingUntilItsGrantCommits(t *testing.T) {
	r := newSwapRig(t)
	r.place("a")
	r.acks(north2, south, south2, witness)
	f := r.tenure.followers
	r.want("after its grant", f.trimIndex(), r.log.last)
	f.openedAfter = r.raft.committed
	r.want("before it", f.trimIndex(), 0)
}

// An operator may destroy a drained node on this word.
func TestWhenAShardIsInPlace(t *testing.T) {
	unaware := func(m *said) { m.Settled = shardlog.Point{} }
	outcomes(t, func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.group.membersAt = 2
		r.reports(nil, r.others()...)
		return r
	}, func(r *replicaRig) any { return r.tenure.placedIn() == topology.AllSites }, map[string]func(*replicaRig){
		"all is well: true":          func(*replicaRig) {},
		"a voter is unwanted: false": func(r *replicaRig) { r.Steer(five[1:]) },
		"there is a learner: false":  func(r *replicaRig) { r.group.members.Learners = []topology.NodeID{south3} },
		"a swap is under way: false": func(r *replicaRig) {
			r.group.members.Outgoing = []topology.NodeID{north, north2, south, south3, witness}
		},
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

func TestASwapLeavesTheOtherSitesInPlace(t *testing.T) {
	r := newSwapRig(t)
	r.reports(nil, r.others()...)
	r.want("at first", r.tenure.placedIn(), topology.Sites(0))
	r.run(quickSwapStep)
	elsewhere := topology.AllSites.Without(topology.South)
	r.want("with a learner", r.tenure.placedIn(), elsewhere)
	r.acks(south3)
	r.run(RenewEvery)
	r.want("while a change is on its way", r.tenure.placedIn(), topology.Sites(0))
	r.acks(north2, south, south2, witness)
	r.run(quickSwapStep)
	r.want("while both vote", r.tenure.placedIn(), elsewhere)
}

func TestARestartDuringASwapEndsTheEpoch(t *testing.T) {
	r := newSwapRig(t)
	r.acks(south3)
	r.run(RenewEvery)
	r.acks(r.others()...)
	r.Receive(r.now, message.Message{From: south, Boot: 2, Epoch: 1, Body: new(message.Report)})
	r.want("it leads", r.tenure != nil, false)
}

func TestASwapReplacesAVoterInTheNewcomersSite(t *testing.T) {
	r, north3 := newSwapRig(t), topology.Node(topology.North, 3)
	r.Steer([]topology.NodeID{north, south, south3, north3, witness})
	r.reports(nil, south3)
	r.acks(south3)
	next, _ := r.tenure.nextMembers()
	r.want("the voters", next.Voters, "[north-1 north-2 south-1 south-3 witness-1]")

	r.Receive(r.now, message.Message{From: south3, Boot: 2, Epoch: 1, Body: new(message.Ack)})
	r.place("a")
	r.acks(south, north2)
	r.want("with a learner that restarted, three voters commit", r.raft.committed, r.log.last)
}

func TestAnOwnerThatIsHandingOverChangesNoMembers(t *testing.T) {
	r := newOwnerRig(t)
	r.tenure.heir = north2
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.tenure.steerMembers()
	r.want("its log", r.log.last, 2)
}

func TestLearningOfAChangeOfMembersShutsOutEarlierOwners(t *testing.T) {
	r := newSouthRig(t)
	r.pass(r.cfg.Lease)
	r.hearIn(3, south2, &message.Report{Settled: shardlog.Point{Index: 4, Epoch: 1}})
	r.want("its epoch", r.raft.epoch, 3)
}

func TestAnOwnerThatLeavesInASwapNeedsNoRestBeforeItReturns(t *testing.T) {
	r, north3 := newOwnerRig(t), topology.Node(topology.North, 3)
	r.election.setbacks.Warn(r.now.Mono) // The first setback is excused.
	r.Steer([]topology.NodeID{north2, north3, south, south2, witness})
	r.tenure.followers.proposeMembers(quorum.Members{Voters: []topology.NodeID{north3, north2, south, south2, witness}, Outgoing: five})
	for i := 0; r.tenure != nil && i < 10; i++ {
		r.acks(north2, north3, south, south2, witness)
		r.run(RenewEvery)
	}
	r.want("it leads, or votes", r.tenure != nil || r.group.members.IsVoter(north), false)

	r.Steer(five)
	r.want("it is resting", r.outlook.report().Resting, false)
}
