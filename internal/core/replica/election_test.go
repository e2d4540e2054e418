package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func electionAt(self topology.NodeID) *election {
	return newElection(&Config{Self: self, Boot: 3, Lease: 400 * time.Millisecond}, 0)
}

func TestAVoteCountsOnceAndOnlyForThisBoot(t *testing.T) {
	e := electionAt(north)
	e.begin(0, three, lease.Majority, 0)
	for _, c := range []struct {
		from topology.NodeID
		boot topology.Boot
		want lease.Mandate
	}{{north, 3, lease.NoMandate}, {north, 3, lease.NoMandate}, {south, 1, lease.NoMandate}, {south, 3, lease.Majority}, {witness, 3, lease.NoMandate}} {
		if _, got := e.count(castVote{Vote: &message.Vote{For: c.boot, Trust: lease.Vouched}, from: c.from}); got != c.want {
			t.Fatalf("a vote from %v for boot %d gave %v", c.from, c.boot, got)
		}
	}
}

func TestARestartEndsOnlyACampaignThatTakesNobodysWord(t *testing.T) {
	for hope, ends := range map[lease.Mandate]bool{lease.Majority: false, lease.Unanimous: true, lease.Recovery: true} {
		e := electionAt(north)
		e.begin(0, three, hope, 0)
		if e.onReboot(); (e.campaign == nil) != ends {
			t.Errorf("hoping for %v, the campaign is %v", hope, e.campaign)
		}
	}
}

func TestAPermissionServesOnlyARecoveryAndRunsOut(t *testing.T) {
	e := electionAt(south)
	e.permission, e.permittedUntil = lease.Permission{Without: []topology.NodeID{north}}, 100
	if e.begin(0, three, lease.Unanimous, 0).electorate.Given() || !e.begin(0, three, lease.Recovery, 0).electorate.Given() {
		t.Error("a campaign that does not jump the epoch could do without a node")
	}
	if e.expire(100, 1); e.permission.Given() {
		t.Error("the permission lasts for ever")
	}
}

func TestWhomAReplicaVotesFor(t *testing.T) {
	const now = lease.Instant(time.Second)
	promised := func(to topology.NodeID, boot topology.Boot) lease.Promise {
		return lease.Promise{Holder: to, Boot: boot, Until: now + 1}
	}
	for name, c := range map[string]struct {
		change func(*ballot, *bid)
		want   string
	}{
		"a good bid":                     {func(*ballot, *bid) {}, "granted"},
		"an epoch that it has seen":      {func(v *ballot, _ *bid) { v.epoch = 5 }, "refused"},
		"a shorter log":                  {func(v *ballot, _ *bid) { v.standing.End.Index++ }, "refused"},
		"a log short of its floor":       {func(v *ballot, _ *bid) { v.standing.Floor = lease.LogEnd{Index: 10, Epoch: 4} }, "refused"},
		"a log that reaches its floor":   {func(v *ballot, _ *bid) { v.standing.End, v.standing.Floor = lease.LogEnd{}, v.standing.End }, "granted"},
		"a longer log, but older":        {func(_ *ballot, b *bid) { b.End = shardlog.Point{Index: 99, Epoch: 3} }, "refused"},
		"a stale bid":                    {func(_ *ballot, b *bid) { b.at = 0 }, "refused"},
		"it is still catching up":        {func(v *ballot, _ *bid) { v.standing.Trust = lease.Rejoining }, "refused"},
		"everyone is asked":              {func(v *ballot, b *bid) { v.standing.Trust, b.Unanimous = lease.Suspect, true }, "granted"},
		"a recovery just after its boot": {func(v *ballot, b *bid) { v.justBooted, b.Recovery = true, true }, "waiting"},
		"it leads":                       {func(v *ballot, _ *bid) { v.leads = true }, "waiting"},
		"a promise to another":           {func(v *ballot, _ *bid) { v.promise = promised(north, 7) }, "waiting"},
		"a promise to the candidate":     {func(v *ballot, _ *bid) { v.promise = promised(south, 7) }, "granted"},
		"a promise to an earlier boot":   {func(v *ballot, _ *bid) { v.promise = promised(south, 5) }, "waiting"},
	} {
		e, voter := electionAt(witness), ballot{epoch: 4, standing: lease.Standing{Voter: lease.Voter{Trust: lease.Vouched}, End: lease.LogEnd{Index: 9, Epoch: 4}}}
		e.bid = &bid{VoteRequest: &message.VoteRequest{End: shardlog.Point{Index: 9, Epoch: 4}, Length: time.Second}, from: south, boot: 7, epoch: 5, at: now}
		c.change(&voter, e.bid)
		got := "refused"
		if e.choose(now, voter) != nil {
			got = "granted"
		} else if e.bid != nil {
			got = "waiting"
		}
		if got != c.want {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestABetterCandidateGetsAHeadStart(t *testing.T) {
	standing := func(n topology.NodeID) lease.Standing {
		return lease.Standing{Voter: lease.Voter{Node: n, Trust: lease.Vouched}, Hears: three.Voters}
	}
	poll := lease.Poll{Electorate: lease.Electorate{Members: three}, Rank: three.Voters, Standings: []lease.Standing{standing(south), standing(north)}}
	e := electionAt(south)
	for _, step := range []struct {
		at         time.Duration
		able, want bool
	}{{0, true, false}, {headStart - 1, false, false}, {headStart, true, false}, {2 * headStart, true, true}} {
		if poll.Now = lease.Instant(step.at); e.mayStand(poll, step.able) != step.want {
			t.Fatalf("at %v, want %v", step.at, step.want)
		}
	}
}

// A resting replica stands up to two head starts after its last campaign has failed.
func TestTheWitnessOutwaitsARestingReplica(t *testing.T) {
	standing := func(n topology.NodeID, resting bool) lease.Standing {
		return lease.Standing{Voter: lease.Voter{Node: n, Trust: lease.Vouched}, Hears: three.Voters, Resting: resting}
	}
	poll := lease.Poll{Electorate: lease.Electorate{Members: three}, Standings: []lease.Standing{standing(witness, false), standing(south, true)}}
	e := electionAt(witness)
	for _, at := range []time.Duration{0, 2 * headStart, 3 * headStart} {
		poll.Now = lease.Instant(at)
		if got := e.mayStand(poll, true); got != (at == 3*headStart) {
			t.Errorf("at %v it stands: %v", at, got)
		}
	}
}

// A replica whose clock runs at the wrong rate never stands, and its report does not say so.
func TestARestingReplicaDoesNotWaitForEverForABetterOne(t *testing.T) {
	resting := func(n topology.NodeID) lease.Standing {
		return lease.Standing{Voter: lease.Voter{Node: n, Trust: lease.Vouched}, Hears: three.Voters, Resting: true}
	}
	poll := lease.Poll{Electorate: lease.Electorate{Members: three}, Standings: []lease.Standing{resting(witness), resting(south)}}
	e := electionAt(witness)
	for _, at := range []time.Duration{0, leaveToOthersFor, leaveToOthersFor + headStart} {
		poll.Now = lease.Instant(at)
		if got := e.mayStand(poll, true); got != (at > leaveToOthersFor) {
			t.Errorf("at %v it stands: %v", at, got)
		}
	}
}

func TestACampaignWaitsForSlowDisksAndLongerAfterEachFailure(t *testing.T) {
	e, now := electionAt(south), lease.Instant(0)
	if c := e.begin(now, three, lease.Majority, 0); c.timeout != e.cfg.electionTime() || c.promise != e.cfg.Lease {
		t.Fatalf("among fast disks: %+v", c)
	}
	for _, want := range []time.Duration{800, 1600, 2700, 2700} {
		c := e.begin(now, three, lease.Majority, 250*time.Millisecond)
		if want *= time.Millisecond; c.timeout != want || c.promise != min(want, lease.Longest) {
			t.Fatalf("got %+v, want %v", c, want)
		}
		now = now.Add(c.timeout + 1)
		e.expire(now, 1)
	}
}

func TestAStallThatIsOverDoesNotMakeASplitVoteLast(t *testing.T) {
	e := newElection(&Config{Self: north, Lease: 400 * time.Millisecond}, 0)
	e.timeouts.Fail(0)
	e.timeouts.Fail(0)
	if c := e.begin(0, three, lease.Majority, 5*time.Second); c.timeout > 3*time.Second {
		t.Errorf("it waits for %v", c.timeout)
	}
}
