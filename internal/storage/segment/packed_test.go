package segment

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The shelf takes no file for a log that has both a base and packed entries, so such a replica would never be rebuilt.
func TestARepairPacksNothingOfAReplicaThatIsBackBeforeItsGraft(t *testing.T) {
	var r replica
	r.Stored = shardlog.Stored{Base: shardlog.Point{Index: 58, Epoch: 1}, Last: 62, Epochs: []shardlog.Point{{Index: 59, Epoch: 1}}}
	if r.fallBackOnVolumes(136); r.Packed != 0 || r.Last != 62 {
		t.Errorf("it is packed through %d, and ends at %d", r.Packed, r.Last)
	}
}
