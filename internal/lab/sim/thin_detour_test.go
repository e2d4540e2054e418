package sim

import (
	"fmt"
	"strings"
	"testing"
)

// The script detour-by-a-thin-witness plays one seed of this.
func TestADetourByAThinWitnessCostsNoBetInAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes half a second")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 256; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, seed: seed}
			said := s.play("cluster 2+2+1 \n thin witness from north,south to 22000 \n cut north from south \n run 2s \n bets 1000 at north-1")
			if !strings.Contains(said, "1000 of 1000") {
				t.Fatal(s.said)
			}
		})
	}
}
