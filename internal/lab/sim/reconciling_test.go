package sim

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
)

var schisms = flag.Uint64("schisms", 40, "how many seeds TestShardsReconcileInAStorm plays")

// Few seeds lose half of a transfer. Each of these salvages a funded cluster while nodes die and stores fail, and must come to rest with no money made.
func TestShardsReconcileInAStorm(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays whole seeds")
	}
	var repaired, reversals atomic.Int64
	t.Cleanup(func() {
		if t.Log(repaired.Load(), "seeds rebuilt a half, and", reversals.Load(), "a reversal"); repaired.Load() == 0 {
			t.Fail()
		}
	})
	for seed := range *schisms {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed)
			s := drawShape(d)
			for s.plot != schism || s.standInAfter <= 0 {
				s = drawShape(d)
			}
			s.funds, s.storeSeed = true, seed+1
			result := play(seed, newEmptyCluster(s, d, nil))
			if result.Violation != nil {
				t.Error(result.Violation)
			} else if result.Reached[RecordRebuilt]+result.Reached[EntryRebuilt] > 0 {
				repaired.Add(1)
				reversals.Add(int64(result.Reached[ReversalRebuilt]))
			}
		})
	}
}
