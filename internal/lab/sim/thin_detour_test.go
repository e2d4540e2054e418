package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// The script detour-by-a-thin-witness plays one seed of this. In about one of twenty, some bets are refused.
func TestADetourByAThinWitnessCostsNoBetInAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes half a second")
	}
	t.Parallel()
	if knownissue.StillFails(t, "detours-crowd-a-thin-witness", `\b\d{3} of 1000 bets accepted`) {
		return
	}
	for seed := uint64(1); seed <= 256; seed++ {
		s := &story{T: t, seed: seed}
		said := s.play("cluster 2+2+1 \n thin witness from north,south to 22000 \n cut north from south \n run 2s \n bets 1000 at north-1")
		if !strings.Contains(said, "1000 of 1000") {
			t.Fatalf("seed %d: %s", seed, s.said)
		}
	}
}
