package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// The drills can hold this promise only on a quiet machine. Here time is exact, though nothing costs any CPU.
func TestMarketsThatStayDoNotWaitForARegionsDeath(t *testing.T) { wantBystandersPrompt(t, 0) }

// Such a bet may try the dead region first, and must then wait for the witness twice: for its clock, and for its copy.
func TestBetsWithADeadlineOnMarketsThatStayDoNotWaitForARegionsDeath(t *testing.T) {
	wantBystandersPrompt(t, 10*time.Second)
}

func wantBystandersPrompt(t *testing.T, validFor time.Duration) {
	const limit = 250 * ms
	for _, layout := range Layouts {
		for _, lost := range regions {
			trial := newTrial(Cell{Layout: layout}, 1, nil)
			trial.load.validFor = validFor
			trial.runFor(time.Second)
			for _, n := range trial.site(lost) {
				n.crash(powerLost)
			}
			trial.runFor(grace)
			trial.load.stop()
			trial.runFor(limit)
			if trial.violation != nil {
				t.Fatal(trial.violation)
			}
			for _, b := range trial.load.bets {
				stays := trial.shards[b.slot].Home() != lost
				if stays && (b.decidedAt == 0 || b.decidedAt-b.dueAt >= limit) {
					t.Errorf("%v without %v: a bet that was due at %v was decided at %v", layout, lost, b.dueAt, b.decidedAt)
				}
			}
		}
	}
}

// At the peak, all that was held up by a cut arrives at once, and keeps the owners busy for a moment. Nothing costs
// CPU here, so they are paused instead. The bets that tried North first must still have that much time to spare.
func TestMarketsThatStayDoNotWaitForARegionsReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	const limit, busyFor = 250 * ms, 100 * ms
	for seed := range uint64(8) {
		trial := newTrial(Cell{Layout: Layout{2, 1}}, seed, nil)
		north, south := trial.site(topology.North), trial.site(topology.South)
		rest := slices.Concat(south, trial.site(topology.Witness))
		trial.network.cut(north, rest, true)
		trial.network.cut(rest, north, true)
		trial.runFor(2500 * ms)
		trial.network.mend(north, rest)
		for _, n := range south {
			n.pause()
		}
		trial.runFor(busyFor)
		for _, n := range south {
			n.resume()
		}
		trial.runFor(time.Second)
		trial.load.stop()
		trial.runFor(limit)
		if trial.violation != nil {
			t.Fatal(trial.violation)
		}
		for _, b := range trial.load.bets {
			stays := trial.shards[b.slot].Home() == topology.South
			if stays && (b.decidedAt == 0 || b.decidedAt-b.dueAt >= limit) {
				t.Errorf("seed %d: a bet that was due at %v was decided at %v", seed, b.dueAt, b.decidedAt)
			}
		}
	}
}
