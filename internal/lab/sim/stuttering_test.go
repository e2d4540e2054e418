package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Each reading of the voter's clock is too old to judge a deadline by before the next one comes.
func TestDeadlinesAreJudgedBesideANeededVoterThatKeepsStalling(t *testing.T) {
	for _, stall := range []time.Duration{300 * ms, 450 * ms} {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			t.Parallel()
			c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
			c.load.validFor = time.Hour
			c.saboteur.inflict(lastingFault{kind: dead, site: topology.North})
			c.runFor(3 * time.Second)

			witness, began := c.site(topology.Witness)[0], c.now
			for c.now-began < 20*time.Second && c.violation == nil {
				witness.pause()
				c.runFor(stall)
				witness.resume()
				c.runFor(stall / 10)
			}
			if c.violation != nil {
				t.Fatal(c.violation)
			}
			for slot, id := range c.shards {
				if longest := c.longestStall(slot, began); longest >= stallLimit/2 {
					t.Errorf("%v decided no bet for %v", id, longest.Round(100*ms))
				}
			}
		})
	}
}
