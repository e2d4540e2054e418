package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

func TestANodeIsRemovedWhileAMoveInAnotherSiteWaitsForADeadNode(t *testing.T) {
	if knownissue.StillFails(t, "a-removal-waits-for-another-site", `not every shard is known to have left south-2`) {
		return
	}
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1\nswap north-2 &\nuntil north-1 members changed\ncrash north-3\nrun 2s\ncrash south-2\nswap south-2\nrun 10s")
	leaver := s.nodes("south-2")[0].id
	for _, r := range s.nodes("north-1")[0].replicas {
		if r.core().Status().Members.IsVoter(leaver) {
			t.Fatalf("south-2 is still a voter of %v", r.referee.shard)
		}
	}
	s.must(s.amend("north-1", registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: leaver}}))
}
