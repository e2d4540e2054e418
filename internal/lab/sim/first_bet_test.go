package sim

import (
	"strings"
	"testing"
)

// The path has lately been narrow, so Raft's empty entry is committed alone, and the first bet follows the grant at once.
// Every disk that has that bet must say that its era has a committed entry, or it would pass for a recovery that was cut short.
func TestADiskWithTheFirstBetOfAnEraSaysThatTheEraTookEffect(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`
		cluster 1+1+1
		bet first at north-1
		run 2s
		crash north,witness
		start witness
		run 4s
		block south to witness
		block witness to south
		run 3s
		unblock south to witness
		unblock witness to south
		run 500ms
		recover without north
		until south-1 stood`)
	if said := s.play("bet kept at south-1\ncrash all"); !strings.Contains(said, "accepted") {
		t.Fatal(said)
	}
	s.requireThatTheEraTookEffectAt("south-1,witness-1")
}

// requireThatTheEraTookEffectAt starts each node alone, and asks what its disk says.
func (s *story) requireThatTheEraTookEffectAt(nodes string) {
	for _, n := range s.nodes(nodes) {
		n.start()
		s.c.runFor(100 * ms)
		st := statusOf(n)
		if n.crash(powerLost); len(st.BeforeRecoveries) > 0 && st.Committed <= st.BeforeRecoveries[0].Index {
			s.Errorf("%v has %d entries, and says that only the %d from before the recovery are committed", n.id, st.Last, st.Committed)
		}
	}
}

// Only South has the bet when its shard stops. The recovery's grant commits it, and its retry is answered.
func TestADiskWithABetThatARecoveryInheritedSaysThatTheEraTookEffect(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 1+1+1 \n crash north \n run 3s \n bet first at south-1 \n crash witness \n bet kept at south-1 \n start witness \n run 4s")
	if said := s.play("recover without north \n until south-1 stood \n bet kept at south-1 \n crash all"); !strings.Contains(said, "accepted") {
		t.Fatal(said)
	}
	s.requireThatTheEraTookEffectAt("south-1,witness-1")
}
