package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestWhatBindsAVoter(t *testing.T) {
	request := func(r *replicaRig, epoch topology.Epoch, from topology.NodeID) {
		r.hearIn(epoch, from, &message.VoteRequest{End: r.log.end(), Length: r.cfg.Lease})
		r.sync()
	}
	stall := func(r *replicaRig, d time.Duration) { r.Observe(Time{Mono: r.now.Mono.Add(d), Awake: r.now.Awake}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { return receivers[*message.Vote](r) }, map[string]func(*replicaRig){
		"its promise: []":                   func(r *replicaRig) { request(r, 2, north2) },
		"until that runs out: [north-2]":    func(r *replicaRig) { r.pass(r.cfg.Lease - 1); request(r, 2, north2); r.pass(1); r.sync() },
		"or the owner waives it: [north-2]": func(r *replicaRig) { r.reports(nil, north); request(r, 2, north2) },
		"its vote: [north-2]":               func(r *replicaRig) { r.pass(r.cfg.Lease); request(r, 2, north2); request(r, 3, south2) },
		"its own stall: []":                 func(r *replicaRig) { stall(r, time.Minute); request(r, 2, north2) },
		"which shortens no promise: []": func(r *replicaRig) {
			r.hear(north, &message.Renewal{Renewal: lease.Renewal{Length: lease.Longest}})
			stall(r, time.Millisecond)
			r.pass(lease.Longest / 2)
			request(r, 2, north2)
		},
		"but not once the owner was silent: [north-2]": func(r *replicaRig) { r.pass(peers.SilentAfter); stall(r, time.Minute); request(r, 2, north2) },
		"for one lease more: [north-2]":                func(r *replicaRig) { stall(r, time.Minute); r.pass(r.cfg.Lease); request(r, 2, north2) },
	})

	r := newSouthRig(t)
	r.pass(r.cfg.Lease)
	r.hearIn(2, north2, &message.VoteRequest{End: r.log.end(), Length: r.cfg.Lease})
	r.Flush(r.now)
	r.want("votes before the sync", receivers[*message.Vote](r), "[]")
	r.want("on its way to the disk", []any{r.saved().Epoch, r.saved().Vote}, "[2 north-2]")

	r = newSouthRig(t)
	r.hearIn(2, north2, r.renewal(message.Cursors{}))
	r.sync()
	r.want("the epoch of a new owner, on disk", r.saved().Epoch, 2)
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

// It says that it has stalled, but still votes in such an election.
func TestAnElectionByEveryoneAllowsForAnExhaustedVotersSlowDisk(t *testing.T) {
	r := newFollowerRig(t, south2)
	r.hearIn(7, witness, &message.Report{Stalled: true})
	r.node(witness).LastSync, r.node(witness).Full = 1500*time.Millisecond, true
	r.want("by everyone", r.group.syncToAwait(lease.Unanimous, r.log.end()), 1500*time.Millisecond)
	r.want("by a majority", r.group.syncToAwait(lease.Majority, r.log.end()), time.Duration(0))
}

func TestACandidateOutbidsEveryEpochAndAllowsForTheSlowestVoter(t *testing.T) {
	r := newFollowerRig(t, south2)
	r.pass(r.cfg.Lease)
	for n, lastSync := range map[topology.NodeID]time.Duration{north: time.Hour, south: 200 * time.Millisecond, north2: time.Hour, witness: 0} {
		r.hearIn(7, n, &message.Report{Stalled: n == north2})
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
		r.Observe(Time{Mono: r.now.Mono.Add(stall), Awake: r.now.Awake})
		r.want("its time-out", r.election.campaign.timeout, want)
	}
}

func TestWhomAReplicaAsksForReportsAndWhen(t *testing.T) {
	r := newSouthRig(t)
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.hear(topology.Node(topology.North, 3), new(message.Report))
	for _, step := range []struct {
		after time.Duration
		want  string
	}{{RenewEvery, "[]"}, {peers.SilentAfter, "[north-1 north-2 south-2 south-3 witness-1]"}, {1, "[]"}} {
		r.pass(step.after)
		r.Tick(r.now)
		to, m := sentTo[*message.Report](r)
		r.want("asked", to, step.want)
		r.want("for an answer", m == nil || m.Asking, true)
	}
	for _, n := range []topology.NodeID{south2, south3} {
		r.hear(n, &message.Report{Asking: true})
	}
	r.want("it answers only those that its beat would miss", receivers[*message.Report](r), "[south-3]")
}

func TestACampaignEndsWithItsEpochOrWhenAnotherWinsThat(t *testing.T) {
	for _, epoch := range []topology.Epoch{2, 3} {
		r := newSouthRig(t)
		r.stand(lease.Majority)
		if epoch == r.raft.epoch {
			r.hear(north2, r.renewal(message.Cursors{}))
		} else {
			r.adopt(epoch)
		}
		r.want(fmt.Sprint("standing in epoch ", epoch), r.outlook.report().Claims, false)
	}
}

func TestACampaignThatNeedsEveryVoteEndsWhenARivalStands(t *testing.T) {
	for hope, lasts := range map[lease.Mandate]bool{lease.Unanimous: false, lease.Majority: true} {
		r := newSouthRig(t)
		r.hear(north2, &message.Report{}) // Or its bid would look like a restart, which ends the campaign too.
		r.stand(hope)
		r.hear(north2, &message.VoteRequest{End: r.log.end(), Length: r.cfg.Lease, Unanimous: true})
		r.pass(time.Millisecond)
		r.Tick(r.now)
		r.want(hope.String()+": the campaign goes on", r.election.campaign != nil, lasts)
	}
}

func TestACampaignOutlastsABidThatTakesNoVoteFromIt(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		r.pass(time.Millisecond)
		r.Tick(r.now)
		return r.election.campaign != nil
	}, map[string]func(*replicaRig){
		"the bid is of an earlier epoch: true": func(r *replicaRig) {
			r.hear(north2, &message.Report{})
			r.stand(lease.Unanimous)
			r.hearIn(r.raft.epoch-1, north2, &message.VoteRequest{Unanimous: true})
		},
		"an operator has given up on the rival: true": func(r *replicaRig) {
			r.hear(north2, &message.Report{})
			r.election.permit(r.now.Mono, lease.Permission{Without: []topology.NodeID{north2}})
			r.stand(lease.Recovery)
			r.hear(north2, &message.VoteRequest{Unanimous: true})
		},
	})
}

func TestASlowDiskThatNoMajorityNeedsDoesNotLengthenACampaign(t *testing.T) {
	for hope, extra := range map[lease.Mandate]time.Duration{lease.Majority: 0, lease.Unanimous: 2 * time.Second} {
		r := newFollowerRig(t, south2)
		r.pass(r.cfg.Lease)
		for n, lastSync := range map[topology.NodeID]time.Duration{north2: time.Second, south: 0, witness: 0} {
			r.hearIn(7, n, &message.Report{Trust: lease.Vouched})
			r.node(n).LastSync = lastSync
		}
		r.stand(hope)
		r.want(fmt.Sprint("the time-out for mandate ", hope), r.election.campaign.timeout, r.cfg.electionTime()+extra)
	}
}

// Even the longest back-off would be too short for that disk, so no campaign could ever be won.
func TestACampaignWaitsForASlowDiskIfTheQuickOnesWouldNotVote(t *testing.T) {
	for name, refuses := range map[string]*message.Report{
		"it has restarted":  {End: shardlog.Point{Index: 5, Epoch: 1}, Trust: lease.Suspect},
		"its log is longer": {End: shardlog.Point{Index: 6, Epoch: 1}, Trust: lease.Vouched},
	} {
		r := newFollowerRig(t, south2)
		r.pass(r.cfg.Lease)
		r.hear(witness, refuses)
		for n, lastSync := range map[topology.NodeID]time.Duration{north2: time.Second, south: 0} {
			r.hear(n, &message.Report{End: shardlog.Point{Index: 5, Epoch: 1}, Trust: lease.Vouched})
			r.node(n).LastSync = lastSync
		}
		r.stand(lease.Majority)
		r.want(name, r.election.campaign.timeout, r.cfg.electionTime()+2*time.Second)
	}
}

// The wait for the disk begins again as the earlier write ends. To stand again would put the next vote behind this one, for ever.
func TestACandidateWaitsForItsOwnVoteBehindAnEarlierWrite(t *testing.T) {
	const sync = 3 * time.Second
	r := newSouthRig(t)
	r.node(south).LastSync = sync
	r.election.begin(r.now.Mono, r.group.members, lease.Majority, 0)
	r.saver.began(r.log.last, r.now.Awake)
	r.saver.began(r.log.last, r.now.Awake)
	r.pass(sync)
	r.saver.onSynced()
	r.pass(RenewEvery)
	r.want("it waits", r.outlook.votesAwaitSlowDisk(), true)
}

// Seed 77000020669 found this. The campaign allows for a disk that was slow a moment ago, and one request is lost.
func TestACampaignEndsOnceAVoteThatItNeedsIsKnownToBeLost(t *testing.T) {
	for name, c := range map[string]struct {
		hope           lease.Mandate
		voted, missing []topology.NodeID
		change         func(*said)
		goesOn         bool
	}{
		"everyone is needed":        {lease.Unanimous, []topology.NodeID{north, north2, witness}, []topology.NodeID{south2}, func(*said) {}, false},
		"the others are dead":       {lease.Majority, []topology.NodeID{witness}, []topology.NodeID{south2}, func(*said) {}, false},
		"the voter is still saving": {lease.Majority, []topology.NodeID{witness}, []topology.NodeID{south2}, func(m *said) { m.BoundFor = RenewEvery }, true},
		"its path is late":          {lease.Majority, []topology.NodeID{witness}, []topology.NodeID{south2}, func(m *said) { m.Late = true }, true},
	} {
		r := newReplicaRig(t, south)
		r.reports(nil, r.others()...)
		r.cfg.Lease = lease.Longest
		r.node(south).LastSync = 4 * time.Second
		r.stand(c.hope)
		r.sync()
		for _, n := range c.voted {
			r.hear(n, &message.Vote{For: r.cfg.Boot})
		}
		for waited, want := range []bool{true, true, c.goesOn} {
			r.reports(only(c.change, c.missing...), c.missing...)
			r.election.expire(r.now.Mono, r.raft.epoch)
			r.want(fmt.Sprintf("%s: it stands after %d s", name, 2*waited), r.election.campaign != nil, want)
			r.pass(2 * time.Second)
		}
	}
}

// A voter's report can overtake the request of the candidate that it has voted for. That used to end the head start.
func TestACandidateThatIsKnownOnlyFromItsVoterKeepsItsHeadStart(t *testing.T) {
	for name, c := range map[string]struct {
		free []topology.NodeID
		want any
	}{
		"if the rest are enough": {[]topology.NodeID{north, south2}, headStart},
		"if its vote is needed":  {[]topology.NodeID{south2}, "never"},
	} {
		r := newSouthRig(t)
		r.pass(r.cfg.Lease)
		r.silent(north)
		r.reports(only(func(m *said) { m.Resting = true }, north), append(c.free, north2)...)
		r.hearIn(2, witness, &message.Report{Trust: lease.Vouched, End: r.log.end(), Holder: north2, BoundFor: r.cfg.Lease})
		var stood any = "never"
		for waited := time.Duration(0); waited <= headStart && stood == "never"; waited += RenewEvery {
			if r.Tick(r.now); r.election.campaign != nil {
				stood = waited
			}
			r.pass(RenewEvery)
		}
		r.want(name, stood, c.want)
	}
}
