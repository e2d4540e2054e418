package drill

import (
	"math"
	"slices"
	"testing"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const ms = time.Millisecond

// story is the evidence of a cluster with one shard in each home.
type story struct{ evidence }

func newStory() *story {
	return &story{evidence{history: history.New(), end: time.Minute, shardsPerHome: 1, reigns: map[string][]reign{
		"north/0": {{epoch: 1, owner: "north-1"}},
		"south/0": {{epoch: 1, owner: "south-1"}},
	}}}
}

// bet adds a bet that entered in South and was accepted.
func (s *story) bet(market string, epoch uint64, due, took time.Duration, changes ...func(*history.Entry)) {
	e := history.Entry{
		Op: history.Place, Key: history.Key{Market: market}, Via: history.South, Due: due, Sent: due, Answered: due + took,
		Result: history.OK, DurableIn: history.North | history.South,
		Record: history.Record{Epoch: epoch, Outcome: history.Accepted, DecidedAt: s.history.Start().Add(due).UnixMicro()},
	}
	for _, change := range changes {
		change(&e)
	}
	s.history.Add(&e)
}

func (s *story) act(at time.Duration, action string) {
	s.history.AddFault(history.Fault{Action: action, Target: "north", Began: at, InForce: at + ms})
}

func (s *story) report() *Report {
	r := new(Report)
	measure(s.evidence).fill(r)
	return r
}

func near(t *testing.T, name string, got *float64, want float64) {
	t.Helper()
	if got == nil || math.Abs(*got-want) > want/100 {
		t.Errorf("%s is %s, want %g", name, figure("%g", got, 1), want)
	}
}

func TestARunWithoutFaultsIsAllSteady(t *testing.T) {
	s := newStory()
	s.bet("north.final", 1, 0, 70*ms)
	s.bet("north.final", 1, 0, 70*ms)
	s.bet("south.derby", 1, time.Second, 30*ms, func(e *history.Entry) { e.Sent += 20 * ms })
	s.bet("north.final", 1, 0, ms, func(e *history.Entry) { e.Retry = true })
	s.bet("north.final", 1, 0, time.Second, func(e *history.Entry) { e.Echo = true })
	r := s.report()

	if r.Recovery != nil || r.BystanderP99 != nil || r.Handovers != 0 || *r.StandInShare != 0 {
		t.Errorf("figures of a failover in a run without one: %+v", r)
	}
	if r.Steady.Count != 3 || r.SteadyHot.Count != 2 || r.SteadyAway.Count != 2 || r.Retries.Count != 1 || len(r.Seconds) != 2 {
		t.Errorf("bets were counted in the wrong classes: %+v", r)
	}
	near(t, "steady p99.9", r.SteadyP999, 70)
	near(t, "latency of a bet sent late", &r.SteadyRest.Max, 30)
	near(t, "lateness", &r.Lateness.Max, 20)
}

func TestAShardThatTakesNoBetForTenSecondsHasStalled(t *testing.T) {
	const second = time.Second
	for _, c := range []struct {
		name      string
		due, took time.Duration // Of North's only bet after the fault.
		change    func(*history.Entry)
		stalled   bool
	}{
		{name: "in time", due: 2 * second, took: 8 * second},
		{name: "late", due: 2 * second, took: 10 * second, stalled: true},
		{name: "never answered", due: 2 * second, change: func(e *history.Entry) { e.Result = history.Unanswered }, stalled: true},
		{name: "sent at the last moment", due: 10_990 * ms, took: 50 * ms},
	} {
		s := newStory()
		s.act(second, "kill")
		s.bet("south.derby", 1, 2*second, 50*ms)
		s.bet("north.final", 1, 990*ms, 50*ms)                                           // Decided before the fault.
		s.bet("north.final", 1, 2*second, ms, func(e *history.Entry) { e.Retry = true }) // Any replica answers this.
		if c.change == nil {
			c.change = func(*history.Entry) {}
		}
		s.bet("north.final", 2, c.due, c.took, c.change)
		var want []string
		if c.stalled {
			want = []string{"1 shard, such as north/0, took no bet within 10s of kill north, at 1.0 s"}
		}
		if got := measure(s.evidence).stalls(s.history.Faults()); !slices.Equal(got, want) {
			t.Errorf("%s: got %q", c.name, got)
		}
	}
}

func TestFiguresOfARegionLoss(t *testing.T) {
	s := newStory()
	standIn := func(e *history.Entry) { e.DurableIn = history.South | history.Witness }
	s.act(10*time.Second, "kill")
	s.act(15*time.Second, "start")
	s.reigns["north/0"] = append(s.reigns["north/0"], reign{2, "south-1", 10_900 * ms}, reign{3, "north-1", 18 * time.Second})

	s.bet("north.final", 1, 9_990*ms, 1_010*ms)           // In doubt, and final 1 s after the fault.
	s.bet("north.final", 2, 10_100*ms, 1_100*ms, standIn) // The first that the new owner accepted.
	s.bet("south.derby", 1, 10_500*ms, 180*ms, standIn)
	s.bet("south.derby", 1, 19_999*ms, 50*ms)
	s.bet("south.derby", 1, 20_000*ms, 900*ms) // Steady again.
	r := s.report()

	near(t, "recovery", r.Recovery, 1.2)
	near(t, "bystanders' p99", r.BystanderP99, 180)
	near(t, "p99.9 of all that the fault caught", r.FaultP999, 1100)
	near(t, "stand-in share", r.StandInShare, 0.4)
	if f := r.Faults; len(f) != 1 || f[0].InDoubt != 1 || f[0].MovedShards != 1 || r.Handovers != 2 || r.Steady.Count != 2 {
		t.Errorf("faults %+v, %d handovers, %d steady bets", f, r.Handovers, r.Steady.Count)
	}
}

func TestAMoveIsChargedToTheFaultThatCausedIt(t *testing.T) {
	s := newStory()
	s.act(1*time.Second, "cut")
	s.bet("north.final", 1, 4*time.Second, 40*ms) // The owner lived through the cut.
	s.act(5*time.Second, "kill")
	s.bet("north.final", 2, 5_100*ms, 900*ms)
	near(t, "recovery", s.report().Recovery, 1)
}

func TestASlowTakeoverIsNotHidden(t *testing.T) {
	s := newStory()
	s.act(1*time.Second, "kill")
	s.act(20*time.Second, "start")
	s.bet("north.final", 2, 2*time.Second, 19*time.Second)
	r := s.report()
	if near(t, "recovery", r.Recovery, 20); r.BystanderP99 != nil {
		t.Error("a market that moved was taken for a bystander")
	}
}

func TestAKeyLeftInDoubtLastsToTheEnd(t *testing.T) {
	s := newStory()
	s.act(10*time.Second, "pause")
	s.bet("south.derby", 0, 9*time.Second, 0, func(e *history.Entry) { e.Result = history.Unanswered })
	near(t, "recovery", s.report().Recovery, 50)
}

func TestRedundancyNeedsEveryNodeToSaySoAfterTheLastAction(t *testing.T) {
	now := time.Second
	w := newWatcher(func() time.Duration { return now }, []string{"north-1", "south-1"})
	status := func(role homewardv1.Role, redundant bool) *homewardv1.GetStatusResponse {
		return &homewardv1.GetStatusResponse{
			Ready: true, Routes: []*homewardv1.Route{{Shard: "north/0", Owner: "north-1"}}, Disk: &homewardv1.Disk{Verified: true},
			Replicas: []*homewardv1.Replica{{Shard: "north/0", Role: role, Redundant: redundant}},
		}
	}
	verifying := status(homewardv1.Role_ROLE_FOLLOWING, false)
	verifying.Disk.Verified = false
	w.reset()
	for i, step := range []struct {
		node   string
		asked  time.Duration
		status *homewardv1.GetStatusResponse
		want   bool
	}{
		{"south-1", now, status(homewardv1.Role_ROLE_FOLLOWING, false), false},
		{"north-1", now - 1, status(homewardv1.Role_ROLE_OWNING, true), false},
		{"north-1", now, status(homewardv1.Role_ROLE_OWNING, false), false},
		{"south-1", now, nil, false},
		{"north-1", now, status(homewardv1.Role_ROLE_OWNING, true), false},
		{"south-1", now, verifying, false},
		{"south-1", now, status(homewardv1.Role_ROLE_FOLLOWING, false), true},
	} {
		w.observe(step.node, step.asked, step.status)
		if _, got := w.redundantAt(); got != step.want {
			t.Fatalf("after step %d, redundant is %t", i, got)
		}
	}
}

func TestTheWorstTenSecondsMayBeginAtAnySecond(t *testing.T) {
	s := newStory()
	s.act(40*time.Second, "kill")
	for due := time.Duration(0); due < 39*time.Second; due += ms {
		took := 40 * ms
		if due >= 19_993*ms && due < 20_007*ms { // Too few on either side of 20 s to show in a p99.9.
			took = 300 * ms
		}
		s.bet("north.final", 1, due, took)
	}
	for range 30 {
		s.bet("north.final", 2, 39_990*ms, time.Second) // In flight at the fault.
	}
	r := s.report()
	near(t, "p99.9 of the worst 10 s", r.Worst10sP999, 300)
}

func TestANodeVotesOnceItIsVouchedForInEveryShard(t *testing.T) {
	now := time.Second
	w := newWatcher(func() time.Duration { return now }, []string{"north-1", "south-1"})
	say := func(node string, replicas ...*homewardv1.Replica) (time.Duration, bool) {
		now += time.Second
		w.observe(node, now, &homewardv1.GetStatusResponse{Replicas: replicas})
		return w.votingAt(history.Fault{Action: "start", Target: "north"})
	}
	say("south-1", &homewardv1.Replica{Shard: "north/0", Role: homewardv1.Role_ROLE_OWNING, Voters: []string{"north-1", "south-1"}})
	if _, votes := say("north-1"); votes {
		t.Error("a node votes before it knows its shards")
	}
	if _, votes := say("north-1", &homewardv1.Replica{Shard: "north/0", Role: homewardv1.Role_ROLE_UNVOUCHED}); votes {
		t.Error("a node votes before it is vouched for")
	}
	if at, _ := say("north-1", &homewardv1.Replica{Shard: "north/0", Role: homewardv1.Role_ROLE_FOLLOWING}); at != now {
		t.Errorf("it could vote at %v, want %v", at, now)
	}
}

func TestAFundedBetNeedsItsAccountsShardToo(t *testing.T) {
	from := func(account string) func(*history.Entry) { return func(e *history.Entry) { e.Account = account } }
	s := newStory()
	s.act(time.Second, "kill")
	s.reigns["north/0"] = append(s.reigns["north/0"], reign{epoch: 2, owner: "south-1", seen: 1300 * ms})
	s.safe = map[topology.ShardID][]span{
		topology.Shard(topology.North, 0): {{0, time.Second}, {1200 * ms, never}},
		topology.Shard(topology.South, 0): {{0, never}},
	}
	s.bet("south.derby", 1, 1100*ms, 90*ms, from("south.ana"))
	s.bet("south.derby", 1, 1100*ms, 400*ms, from("north.bo"))
	r := s.report()
	near(t, "the bystanders' p99", r.BystanderP99, 90)
	near(t, "the longest wait with a safe majority", &r.LongestWait, 0.3)
}
