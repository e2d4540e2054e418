package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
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

// Two stalls are no proof that a node is starved, but they have already lengthened its lease.
func TestAnOwnersOwnStallsDoNotPutOffItsFailover(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "slow-node-after-another", "its shard decided no bet for") {
		return
	}
	if stall := stallAfterPauses(t, 150*ms, 300*ms); stall >= waitLimit {
		t.Errorf("its shard decided no bet for %v", stall)
	}
}
