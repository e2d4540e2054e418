package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// Stock clients call only the nodes that are ready.
func TestAnEmptiedRegionIsReadyWhileTheOtherIsDead(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1")
	s.must(s.amend("north-1", registry.Change{Kind: registry.RegionEmptied, Region: topology.North}))
	for _, step := range []struct {
		commands string
		ready    bool
	}{
		{"run 5s", false},
		{"crash south \n run 3s", true},
		{"start south \n run 10s", false},
	} {
		s.play(step.commands)
		for _, n := range s.nodes("north") {
			if ready := n.process.host.Status().Ready; ready != step.ready {
				t.Errorf("after %q, %v is ready: %v", step.commands, n.id, ready)
			}
		}
	}
}
