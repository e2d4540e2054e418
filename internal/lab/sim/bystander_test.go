package sim

import (
	"testing"
	"time"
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
