package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// .ci/known-misses has every such cell, but a small machine plays only a sample of them. These are one for each cause.
func TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard(t *testing.T) {
	if testing.Short() {
		t.Skip("each cell takes a second or two")
	}
	for cause, name := range map[string]string{
		"a laggard is needed":    "1+1+1/starved@north-1/dead@witness-1",
		"the only relay is thin": "1+1+1/uplink-thin@north-1/cut@south:witness",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if knownissue.StillFails(t, "pairs-miss-the-limits", "decided no bet for") {
				return
			}
			c := newTrial(mustFindCell(t, name), 0, nil)
			c.playPhase(0)
			phase := c.playPhase(1)
			if c.violation != nil {
				t.Fatal(c.violation)
			}
			if phase.Stall >= stallLimit {
				t.Errorf("%s: a shard decided no bet for %v", name, phase.Stall)
			}
		})
	}
}

// No link works both ways, but each site reaches each other, directly or by way of the third.
func TestBetsGoOnThroughARingOfOneWayCuts(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	if knownissue.StillFails(t, "ring-of-one-way-cuts", "decided no bet for") {
		return
	}
	c := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
	north, south, witness := c.site(topology.North), c.site(topology.South), c.site(topology.Witness)
	c.runFor(2 * time.Second)
	began := c.now
	c.network.cut(north, south, false)
	c.network.cut(south, witness, false)
	c.network.cut(witness, north, false)
	c.runFor(2 * stallLimit)
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	for slot, id := range c.shards {
		if stall := c.longestStall(slot, began); stall >= stallLimit {
			t.Errorf("%v decided no bet for %v", id, stall.Round(100*ms))
		}
	}
}
