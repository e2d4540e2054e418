package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// An empty disk knows only the founders, and none of those has reached north-2 or witness-2.
func TestANodeWithAnEmptyDiskIsMetByMembersThatItNeverKnew(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 1+1+1\ncut north-2,witness-2 from north-1,witness-1")
	for _, leaver := range []string{"south-1", "witness-1", "north-1"} {
		s.play("swap " + leaver + "\nrun 4s\nremove " + leaver + "\ncrash " + leaver)
	}
	s.play(`wipe south-2
		start south-2
		run 5s`)
	s.requireBets("south-2")
}

// south-2 was removed while it was down, and still introduces itself. North hears nobody else.
func TestANodeWithAnEmptyDiskTurnsARemovedNodeAway(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 1+1+1
		add south-2
		run 4s
		crash south-2
		drain south-2
		run 8s
		remove south-2
		wipe north-1
		cut north-1 from south-1,witness
		start north-1,south-2
		run 3s`)
	north, removed := s.nodes("north-1")[0], s.nodes("south-2")[0].id
	if r := north.process.host.Registry(); r.Node(removed).State != registry.Removed || north.process.generation != 0 {
		t.Fatalf("until it hears a member, north-1 takes south-2 for a member: it has %s", r.Encode())
	}
	if s.play("heal all\nrun 3s"); north.process.peers[removed] != "" {
		t.Fatal("north-1 still talks to south-2")
	}
}
