package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A starved node often loses its shard before it knows that it is slow. If it stood, it would depose a sound owner.
func TestAStarvedNodeDoesNotFightForItsShard(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	for _, name := range []string{"2+2+1/starved@north-1", "2+2+1/starved@north"} {
		cell, _ := FindCell(name)
		for seed := range uint64(12) {
			trial := newTrial(cell, seed, nil)
			began := trial.now
			trial.onMoment = func(r *replica, m moment) {
				if m == moment(shard.EventStood) && slices.Contains(trial.saboteur.starving, trial.node(r.id)) {
					t.Errorf("%s, seed %d: %v stood after %v", name, seed, r.id, trial.now-began)
				}
			}
			trial.saboteur.inflict(cell.faults[0])
			trial.runFor(2 * time.Second)
			if trial.violation != nil {
				t.Fatal(trial.violation)
			}
		}
	}
}

// stallAfterPauses pauses North's owner for each of those times, and then for good. It returns how long its shard then waits.
func stallAfterPauses(t *testing.T, pauses ...time.Duration) time.Duration {
	trial := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
	owner := trial.node(topology.Node(topology.North, 1))
	for _, pause := range pauses {
		owner.pause()
		trial.runFor(pause)
		owner.resume()
		trial.runFor(60 * ms)
	}
	owner.pause()
	began := trial.now
	trial.runFor(3 * time.Second)
	if trial.violation != nil {
		t.Fatal(trial.violation)
	}
	return trial.longestStall(0, began)
}

// Under load, a starved node's backlog makes each turn longer than the last, and each lengthens its lease.
func TestAStarvedOwnerLeavesBeforeItFallsSilent(t *testing.T) {
	t.Parallel()
	if stall := stallAfterPauses(t, 150*ms, 170*ms, 300*ms, 550*ms); stall >= waitLimit {
		t.Errorf("its shard decided no bet for %v", stall)
	}
}

// Two stalls are no proof that a node is starved, and must not lengthen its lease meanwhile.
func TestAnOwnersOwnStallsDoNotPutOffItsFailover(t *testing.T) {
	t.Parallel()
	for _, pauses := range [][]time.Duration{{150 * ms, 300 * ms}, {150 * ms}} {
		if stall := stallAfterPauses(t, pauses...); stall >= waitLimit {
			t.Errorf("after pauses of %v, its shard decided no bet for %v", pauses, stall)
		}
	}
}

// playStarved plays the first seconds of a cell, in several seeds.
func playStarved(t *testing.T, name string, judge func(seed uint64, trial *trial, began time.Duration)) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	cell, _ := FindCell(name)
	for seed := range uint64(12) {
		trial := newTrial(cell, seed, nil)
		began := trial.now
		trial.saboteur.inflict(cell.faults[0])
		trial.runFor(grace)
		if trial.violation != nil {
			t.Fatal(trial.violation)
		}
		judge(seed, trial, began)
	}
}

// Each stop is just short of a lease. So the owner wakes without one, and yet renews it before anybody else may stand.
func TestAnOwnerThatKeepsStallingDoesNotKeepItsVotersBound(t *testing.T) {
	playStarved(t, "2+2+1/starved@north-1", func(seed uint64, trial *trial, began time.Duration) {
		if stall := trial.longestStall(0, began); stall >= 2*(starvedStop+starvedRun)+waitLimit/2 {
			t.Errorf("seed %d: its shard decided no bet for %v", seed, stall)
		}
	})
}

// During the election South's replicas have no owner, and North's still say that they have. So South relays its bets to North.
func TestABetThatWasRelayedToAStarvedNodeIsTakenBack(t *testing.T) {
	playStarved(t, "2+2+1/starved@north", func(seed uint64, trial *trial, began time.Duration) {
		for _, b := range trial.load.bets {
			if waited := cmp.Or(b.decidedAt, trial.now) - b.dueAt; waited >= shard.MaxWait/2 {
				t.Errorf("seed %d: a bet that was due after %v waited for %v", seed, b.dueAt-began, waited)
			}
		}
	})
}
