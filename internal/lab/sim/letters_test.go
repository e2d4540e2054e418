package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// The witness hears of the add from the newcomer, by another member's letter.
func TestAMemberThatMetTheNewcomerByLetterGivesItOneToo(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 1+1+1
		cut witness from north,south-1
		swap south-1
		run 5s`)
	witness := s.nodes("witness-1")[0]
	if letters := s.nodes("south-2")[0].disk.letters; !slices.ContainsFunc(letters, func(l letter) bool { return l.signer == witness.id }) {
		t.Fatalf("south-2 has only %v", letters)
	}
}

// An empty disk knows only the founders, and none of those has reached north-2 or witness-2.
func TestANodeWithAnEmptyDiskBelievesItsOwnLetters(t *testing.T) {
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

// south-2 was removed while it was down, and has its letters still. North hears nobody else.
func TestANodeWithAnEmptyDiskTurnsARemovedNodeAway(t *testing.T) {
	if knownissue.StillFails(t, "an-old-letter-is-believed", `north-1 takes south-2 for a member`) {
		return
	}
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
	removed := s.nodes("south-2")[0].id
	believes := func() bool {
		return s.nodes("north-1")[0].process.host.Registry().Node(removed).State != registry.Removed
	}
	believed := believes()
	if s.nodes("north-1")[0].process.host.Registry().Current {
		t.Fatal("it takes that registry to be current")
	}
	if s.play("heal all\nrun 3s"); believes() {
		t.Fatal("the members did not put it right")
	}
	if believed {
		t.Fatal("until it hears a member, north-1 takes south-2 for a member")
	}
}

// North-1 hears what it hears in the test above: one node with a founder's letters, and nobody else. But that is a
// member, and has the last copy of the ledger.
func TestANodeWithAnEmptyDiskIsRecoveredFromANewcomerAlone(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 1+1+1
		bet kept at north-1
		swap south-1
		run 4s
		remove south-1
		crash all
		wipe north-1
		start north-1,south-2
		run 5s
		recover without north-1,witness-1 accepting loss
		run 10s`)
	if got := s.play("get kept at north-1"); !strings.Contains(got, "accepted") {
		t.Fatal(got)
	}
	s.requireBets("north-1")
}
