package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

func TestANodeIsRemovedWhileAMoveInAnotherSiteWaitsForADeadNode(t *testing.T) {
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

// requireGone fails unless a node has been removed from the cluster.
func (s *story) requireGone(name string) {
	s.Helper()
	id := s.nodes(name)[0].id
	if slices.ContainsFunc(s.nodes("north-1")[0].process.host.Status().Members, func(m node.Member) bool { return m.ID == id }) {
		s.Fatalf("%s is still a member, after %q", name, s.said)
	}
}
