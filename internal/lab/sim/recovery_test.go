package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// longestWait returns that of the bets that were due since some time. One that is undecided counts for as long as it has waited.
func (t *trial) longestWait(since time.Duration) (longest time.Duration) {
	for _, b := range t.load.bets {
		if b.dueAt >= since {
			longest = max(longest, cmp.Or(b.decidedAt, t.now)-b.dueAt)
		}
	}
	return longest
}

func TestAStarvedOwnerCostsNoBetMoreThanTheLimit(t *testing.T) {
	playStarved(t, "2+2+1/starved@north-1", func(seed uint64, trial *trial, began time.Duration) {
		if waited := trial.longestWait(began); waited >= waitLimit {
			t.Errorf("seed %d: a bet waited for %v", seed, waited)
		}
	})
}

// A starved region is heard now and then, so the witness stands in for it only once the first batch is late.
func TestAStarvedRegionCostsOneStallAndAStandIn(t *testing.T) {
	playStarved(t, "2+2+1/starved@north", func(seed uint64, trial *trial, began time.Duration) {
		if waited := trial.longestWait(began); waited >= waitLimit+trial.standInAfter {
			t.Errorf("seed %d: a bet waited for %v", seed, waited)
		}
	})
}

// newThinWayOut leaves North less bandwidth to the other sites than the two copies of its log need.
func newThinWayOut() *trial {
	trial := newTrial(Cell{Layout: Layout{2, 1}}, 0, nil)
	leavesNorth := func(from, to topology.NodeID) bool {
		return from.Site() == topology.North && to.Site() != topology.North
	}
	narrow(trial.saboteur.linksWhere(leavesNorth), peakBytes*4/5)
	return trial
}

func TestAThinWayOutCostsNoMoreThanADeadRegion(t *testing.T) {
	t.Parallel()
	known := knownissue.Open(t, "stepping-aside-is-slower-than-dying")
	trial := newThinWayOut()
	began := trial.now
	if trial.runFor(grace); trial.violation != nil {
		t.Fatal(trial.violation)
	}
	if wait := trial.longestWait(began); wait >= waitLimit {
		known.Miss(wait < 1200*ms, "a bet waited for %v", wait)
	}
}

// It takes 400 ms of queue to tell a thin link from a lost packet. Nothing but the election may come after that.
func TestAThinWayOutCostsItsDiscoveryAndOneElection(t *testing.T) {
	t.Parallel()
	trial := newThinWayOut()
	began := trial.now
	if trial.runFor(grace); trial.longestWait(began) >= 2*waitLimit || trial.violation != nil {
		t.Errorf("a bet waited for %v, with %v", trial.longestWait(began), trial.violation)
	}
}

// Only the way out of North is thin. So its replicas keep up, and its links look well once its shard has left.
func TestNoShardGoesHomeWhileTheWayOutIsThin(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	trial := newThinWayOut()
	trial.runFor(grace)
	settled := trial.now
	trial.runFor(25 * time.Second)
	if waited := trial.longestWait(settled); trial.moves[0] != 1 || waited >= waitLimit {
		t.Errorf("North's shard moved %d times, and a bet waited for %v", trial.moves[0], waited)
	}
	trial.saboteur.relent()
	mended := trial.now
	for range 3 {
		trial.load.run() // Enough bets for the hand-over to gather some.
	}
	trial.runFor(stallLimit)
	if waited := trial.longestWait(mended); trial.moves[0] != 2 || waited >= waitLimit || trial.violation != nil {
		t.Errorf("with the link mended it has moved %d times, and a bet waited for %v, with %v", trial.moves[0], waited, trial.violation)
	}
}

// A bet waits for the news to cross, and then for its own two crossings. One from the heir's region may have crossed in vain before.
func TestGoingHomeCostsNoBetMoreThanOneRoundTrip(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		trial := newTrial(Cell{Layout: Layout{2, 1}}, seed, nil)
		for _, n := range trial.site(topology.North) {
			trial.saboteur.reboot(n, false)
		}
		trial.runFor(downTime + 2*time.Second)
		back := trial.now
		trial.load.run() // Twice as many bets, so that one meets the worst moment.
		trial.runFor(3 * time.Second)
		if waited := trial.longestWait(back); trial.moves[0] != 2 || waited > 90*ms || trial.violation != nil {
			t.Errorf("seed %d: after %d moves a bet has waited for %v, with %v", seed, trial.moves[0], waited, trial.violation)
		}
	}
}
