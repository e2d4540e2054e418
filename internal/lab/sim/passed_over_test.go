package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// A repair leaves north-1 with no log, and with its copy of the founding's plan. It signs a salvage as an empty node,
// and then restarts. It must still be stopped by the plan that it saved, and not be back in the founded generation.
func TestANodeThatARepairEmptiedKeepsThePlanThatItHasSavedSince(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 2+2+1 \n bet kept at north-1 \n crash north-1")
		n := s.nodes("north-1")[0]
		for _, path := range n.disk.fs.Files(logDir) {
			n.rotToTheEnd(path)
			n.rot(path, func(int64) int64 { return 0 }, true)
		}
		s.play("cut north-1 from all \n start north-1 \n run 500ms")
		marks := store.SavedPeerMarks(dataDir, store.Options{FS: n.disk.fs})
		if n.process.generation != 0 || len(node.SavedMarks(marks)) == 0 {
			s.Fatalf("north-1 is of generation %v, and has %d bytes of marks", n.process.generation, len(marks))
		}
		s.play(`at saved: crash north-1
			at saved: start north-1
			at saved: quit
			try salvage`)
		if st := n.process.host.Status(); st.Plan != nil || !st.Stopped {
			s.Fatalf("north-1 has the plan %+v; it is stopped: %v", st.Plan, st.Stopped)
		}
		s.play("mend all \n salvage \n rest")
		s.requireKept("north-1")
	})
}
