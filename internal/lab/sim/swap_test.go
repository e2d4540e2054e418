package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// A swap is finished without its newcomer if that is silent and no longer wanted. The witness must not have trimmed
// entries that the newcomer lacks, or of the voters only North's would have them, and North's disks may be lost.
//
// It matters only if the newcomer is cut off within a few milliseconds of being made a voter, so many moments are tried.
func TestASwapOntoASilentNewcomerLeavesEveryBetInTwoSites(t *testing.T) {
	step := 5 * ms
	if testing.Short() {
		step = 75 * ms
	}
	for _, c := range []struct{ layout, newcomer, prelude string }{
		{"1+1+1", "south-2", "run 0s"},
		{"2+2+1", "south-3", "cut south-2 from all"},
	} {
		for delay := 15 * ms; delay <= 140*ms; delay += step {
			t.Run(fmt.Sprint(c.layout, " after ", delay), func(t *testing.T) {
				t.Parallel()
				s := &story{T: t, lease: config.DefaultLease}
				s.play("cluster " + c.layout + "\n" + c.prelude)
				stop := s.betEvery(5*ms, s.nodes("north-1")[0])
				names := strings.NewReplacer("NEWCOMER", c.newcomer, "DELAY", delay.String())
				s.play(names.Replace(`
					swap south-1 &
					until NEWCOMER vouched for
					run DELAY
					cut NEWCOMER from all
					run 1s`))
				stop()
				// The operator gives up on it, and goes back to south-1. North's disks are lost before that is done.
				s.play("run 1s")
				s.must(s.addThrough(s.nodes("north-1")[0], s.nodes("south-1")[0]))
				s.play(names.Replace(`
					drain NEWCOMER &
					expect witness-1 members changed within 3s
					wipe north
					start north
					mend south
					run 10s
					recover without north
					run 5s
					rest`))
			})
		}
	}
}

// addThrough asks one node, once. The story's operator picks at random, and may spend all its patience on nodes that are cut off.
func (s *story) addThrough(asked, n *machine) (refusal error) {
	address, answered := addressOf(n.id), false
	change := registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: n.id, URL: address.URL, PeerAddress: address.Peer}}
	s.c.operator.ask(asked, change, func(err error) { refusal, answered = err, true })
	if s.wait(func() bool { return answered }); s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	return refusal
}

// betEvery places bets, and waits for no answer, until it is stopped.
func (s *story) betEvery(gap time.Duration, at *machine) (stop func()) {
	stopped := false
	var bet func()
	bet = func() {
		if stopped {
			return
		}
		s.serial++
		s.c.client.call(at, storyRequest("bet", "b"+strconv.Itoa(s.serial)), nil)
		s.c.after(gap, bet)
	}
	bet()
	return func() { stopped = true }
}

func TestASwapThatWaitsForADeadNodeHoldsUpNoneInAnotherSite(t *testing.T) {
	for _, fault := range []string{"crash", "stall"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, lease: config.DefaultLease}
			s.play("cluster 2+2+1\nswap north-2 &\nuntil north-1 members changed\n" + fault + " north-3\nrun 2s\ncrash south-2\nswap south-2\nrun 10s")
			members := statusOf(s.nodes("north-1")[0]).Members
			if members.IsVoter(s.nodes("north-3")[0].id) {
				t.Fatal("the first swap did not wait")
			}
			if !members.IsVoter(s.nodes("south-3")[0].id) || members.IsVoter(s.nodes("south-2")[0].id) {
				t.Errorf("the members are %+v", members)
			}
			s.play("rest")
		})
	}
}

// The newcomer dies as it becomes a voter, so its swap cannot give way. It must end.
func TestASwapWhoseNewcomerDiesHalfwayHoldsUpNoneInAnotherSite(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1\nswap north-2 &\nuntil north-3 vouched for")
	north3 := s.nodes("north-3")[0]
	s.wait(func() bool { return statusOf(s.nodes("north-1")[0]).Committed < statusOf(s.nodes("north-1")[0]).Last })
	s.play("crash north-3\nrun 2s\ncrash south-2\nswap south-2\nrun 10s")
	if members := statusOf(s.nodes("north-1")[0]).Members; members.IsVoter(north3.id) && members.IsVoter(s.nodes("south-2")[0].id) {
		t.Errorf("the members are %+v", members)
	}
	s.play("remove south-2")
	s.requireGone("south-2")
	s.play("rest")
}

// Each reports that it has stalled in every sync, since the voters are quicker.
func TestNewcomersWithSlowDisksDoNotTakeTheTurnFromEachOther(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for _, sync := range []time.Duration{1600 * ms, 3 * time.Second} {
		s := &story{T: t, lease: 200 * ms}
		s.play("cluster 2+2+1 \n swap north-2 & \n swap south-2 & \n until north-1 members changed")
		newcomers := s.nodes("north-3,south-3")
		for _, n := range newcomers {
			n.disk.slowBy = sync
		}
		owner := s.nodes("north-1")[0]
		stop := s.betEvery(200*ms, owner)
		s.play("run 60s")
		stop()
		if m := statusOf(owner).Members; !m.IsVoter(newcomers[0].id) || !m.IsVoter(newcomers[1].id) {
			t.Errorf("with syncs of %v, after a minute the members are %v", sync, m)
		}
	}
}

// Under load the slow one may never be found healthy for long enough to vote.
func TestANewcomerWithASlowDiskHoldsUpASoundOneOnlyForItsTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+1 \n swap north-2 & \n until north-1 members changed")
	owner := s.nodes("north-1")[0]
	s.nodes("north-3")[0].disk.slowBy = 2 * time.Second
	defer s.betEvery(50*ms, owner)()
	s.play("run 3s \n swap south-2 & \n run 45s")
	if m := statusOf(owner).Members; !m.IsVoter(s.nodes("south-3")[0].id) {
		t.Errorf("the members are %v", m)
	}
}
