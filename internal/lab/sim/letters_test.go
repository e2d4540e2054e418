package sim

import (
	"slices"
	"testing"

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
