package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// flappingTrial is a busy cluster whose link between the regions is cut and mended in turn, for a period
// each, while north-2's disk is stalled. So every majority needs South. It also returns when that began.
func flappingTrial(period time.Duration, seed uint64) (*trial, time.Duration) {
	sh := Layout{2, 1}.shape()
	sh.regionRTT, sh.lease, sh.catchUp = 70*ms, 200*ms, 200e3
	c := &trial{cluster: newCluster(sh, newDice(seed), nil)}
	c.load = newSteadyLoad(c.cluster)
	c.requireRest()
	c.load.run()
	w := newWorkload(c.cluster)
	w.gap, w.left = 5*ms, 1200
	w.run()
	c.runFor(time.Second)
	began, north := c.now, c.site(topology.North)
	north[1].stallDisk(true)
	newStorm(c.cluster).flap(north, c.site(topology.South), period, forever)
	c.runFor(12 * time.Second)
	return c, began
}

// Each cut is too short to make the link late, and together they lose up to half of its frames.
func TestBetsGoRoundALinkThatFlapsQuickly(t *testing.T) {
	periods := []time.Duration{30 * ms, 21 * ms, 32 * ms, 37 * ms, 50 * ms, 54 * ms, 60 * ms, 85 * ms}
	if testing.Short() {
		periods = periods[:1]
	}
	for _, period := range periods {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			c, began := flappingTrial(period, 1)
			if c.violation != nil {
				t.Fatal(c.violation)
			}
			for slot, id := range c.shards {
				if stall := c.longestStall(slot, began+5*time.Second); stall > time.Second {
					t.Errorf("long after the link began to flap, %v decided no bet for %v", id, stall.Round(100*ms))
				}
			}
		})
	}
}

// The link is cut for every other beat, so every other probe is lost. That used to pass for a peer that sent no more.
func TestBetsGoRoundALinkThatFlapsInStepWithTheBeat(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or so")
	}
	t.Parallel()
	for _, seed := range []uint64{88, 98, 142, 183, 191} {
		c, began := flappingTrial(peers.Beat, seed)
		c.runFor(8 * time.Second)
		if c.violation != nil {
			t.Fatal(c.violation)
		}
		for slot, id := range c.shards {
			if stall := c.longestStall(slot, began); stall >= stallLimit {
				t.Errorf("seed %d: %v decided no bet for %v", seed, id, stall.Round(100*ms))
			}
		}
	}
}

// Seed 10025628 found this. North-1 comes back from each cut with its frames on detours, and calls its links slow for seconds.
func TestANodeThatWasCutOffDrivesNoShardFromItsNeighbour(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes about a second")
	}
	t.Parallel()
	calledSlow := false
	for seed := uint64(0); seed < 16 || !calledSlow && seed < 160; seed++ { // Few timings have it, and any change deals them anew.
		c := newCluster(drawShape(newDice(10025628)), newDice(seed), nil)
		c.requireRest()
		w := newWorkload(c)
		w.gap, w.left = 50*ms, 300
		w.run()
		north := c.site(topology.North)
		newStorm(c).flap(north[:1], c.allBut(north[:1]), 2*time.Second, c.now+10*time.Second)
		for range 140 {
			if c.runFor(100 * ms); c.violation != nil {
				t.Fatal(c.violation)
			} else if cause := north[1].process.host.Status().Slow; cause != peers.Well {
				t.Errorf("seed %d: at %v, north-2 has stepped aside for its %v", seed, c.now, cause)
				break
			}
			calledSlow = calledSlow || north[0].process.host.Status().Slow == peers.SlowLinks
		}
	}
	if !calledSlow {
		t.Error("north-1 never called its links slow, so this shows nothing")
	}
}
