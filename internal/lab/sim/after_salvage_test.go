package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// The plan is saved in the log, and a repair that cannot pin its damage down takes the whole log back to before that.
func TestARepairKeepsItsNodeInItsGeneration(t *testing.T) {
	if knownissue.StillFails(t, "a-repair-forgets-a-salvage", "is of generation") {
		return
	}
	s := &story{T: t}
	s.play("cluster 2+2+1 \n bets 20 at north-1 \n crash south-1 \n start south-1 \n run 2s \n bets 20 at north-1 \n salvage \n run 2s \n crash south-1")
	n := s.nodes("south-1")[0]
	for _, path := range slices.Sorted(slices.Values(n.disk.fs.Files(logDir)))[1:] {
		n.rotToTheEnd(path)
		n.rot(path, func(int64) int64 { return 0 }, true) // That may spare the manifest, which has a copy of the plan.
	}
	s.play("start south-1 \n run 10s")
	if got := n.process.generation; got != s.c.plan.Generation {
		t.Errorf("south-1 is of generation %v, and its peers of %v", got, s.c.plan.Generation)
	}
}
