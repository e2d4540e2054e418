package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// The owner used to stop at once, or before its heir had asked for its vote. Either cost over 2 s.
func TestAnOwnerThatIsRestartedHandsOverAcrossALongPath(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or so")
	}
	for _, trips := range [][2]time.Duration{{600 * ms, 300 * ms}, {300 * ms, 600 * ms}} {
		t.Run(fmt.Sprint(trips), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				c := newTrial(Cell{Layout: Layout{1, 1}}, seed, nil).moveApart(trips[0], trips[1])
				began := c.now
				c.site(topology.North)[0].leave()
				c.runFor(12 * time.Second)
				if stall := c.longestStall(0, began); stall > 1800*ms || c.violation != nil {
					t.Errorf("seed %d: no bet was decided for %v, with %v", seed, stall, c.violation)
				}
			}
		})
	}
}
