package sim

import (
	"testing"
	"time"
)

// In each, a narrow path was given a whole crowd of bets, or the same ones twice. CI's matrix plays only one seed.
func TestANarrowPathThatEveryMajorityNeedsIsNotFlooded(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or so")
	}
	for name, limit := range map[string]time.Duration{
		"1+1+1/starved@north-1/starved@witness-1": stallLimit / 2,
		"2+2+3/dead@witness/starved@north":        stallLimit / 2,
		"2+2+1/uplink-thin@witness-1/dead@north":  stallLimit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				c := newTrial(mustFindCell(t, name), seed, nil)
				c.playPhase(0)
				if phase := c.playPhase(1); phase.Stall >= limit || c.violation != nil {
					t.Errorf("seed %d: a shard decided no bet for %v, with %v", seed, phase.Stall, c.violation)
				}
			}
		})
	}
}

// A path to one of North's starved nodes looks wide while it is idle. In 2+2+1 a new owner would then put all the waiting
// bets into one entry. In 2+2+3 an owner would refuse them all in one frame, ahead of the appends that every majority needs.
func TestAnIdlePathToAStarvedRegionIsNotGivenACrowd(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or so")
	}
	for _, name := range []string{"2+2+1/dead@witness-1/starved@north", "2+2+3/dead@witness/starved@north"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				c := newTrial(mustFindCell(t, name), seed, nil)
				c.playPhase(0)
				if phase := c.playPhase(1); phase.Stall >= stallLimit || c.violation != nil {
					t.Errorf("seed %d: a shard decided no bet for %v, with %v", seed, phase.Stall, c.violation)
				}
			}
		})
	}
}
