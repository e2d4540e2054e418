package sim

import (
	"strings"
	"testing"
)

// A follower hears only its owner, so when a handover begins it has heard
// nothing from the other voters for a long time.
func TestAHandoverCallsNobodySilent(t *testing.T) {
	s := &story{T: t}
	s.begin([]string{"2+2+1"})
	s.do("crash", []string{"north-1"})
	s.do("run", []string{"2s"})
	s.do("start", []string{"north-1"})
	s.do("run", []string{"1s"})

	s.elected = nil
	end := s.c.now + 10_000*ms
	s.wait(func() bool {
		for _, n := range s.c.installed {
			if why := n.replicas[0].core().Status().Waiting; strings.Contains(why, "silent") {
				t.Fatalf("every node is up, and %v says: %s", n.id, why)
			}
		}
		return s.c.now >= end
	})
	if len(s.elected) == 0 {
		t.Fatal("the shard was never handed home")
	}
}
