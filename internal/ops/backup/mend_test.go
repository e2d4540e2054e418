package backup

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// No hash proves these entries, and their part's checksum comes after the hole.
func TestADamagedFolderOfAnEarlierReleaseLendsNothing(t *testing.T) {
	log := upgradedLog(batchesOf(t, 9))
	f := bareFolder(t, newDisk(), log[:8])
	take(t, f, log)
	lent := func() (sent oneShard, _ error) {
		lender, err := Lend(t.Context(), f)
		must(t, err)
		patches := generation.PatchesFor(0, []generation.Hole{{Shard: topology.Shard(topology.North, 0), First: 2, Last: 3}})
		generation.Mend(patches, lender.Read, func(_ topology.NodeID, req generation.Request) (generation.Reply, error) {
			sent = append(sent, req.Entries...)
			return generation.Reply{}, nil
		})
		return sent, patches[0].Err
	}
	if sent, err := lent(); err != nil || !sent.equals(log[1:3]) {
		t.Fatalf("the sound folder lent %v: %v", sent, err)
	}
	good := contents(t, f, partName(0))
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		overwrite(t, f, partName(0), flipped)
		if sent, err := lent(); err == nil || len(sent) > 0 {
			t.Fatalf("spoilt at byte %d, it lent %d entries: %v", i, len(sent), err)
		}
	}
}
