package sim

import "testing"

// This is what region empty asks, before it says that a region may be stopped.
func TestStatusCountsOnNoVoterWhoseDiskHasHung(t *testing.T) {
	for _, hung := range []string{"witness-1", "south-2"} {
		s := &story{T: t}
		s.play("cluster 2+2+1")
		if stopped := s.survey().StoppedWithout("north"); stopped != 0 {
			t.Fatalf("with no fault, the loss of North would stop %d shards", stopped)
		}
		s.play("stall " + hung + " \n crash north-1 \n start north-1 \n run 3s")
		if s.survey().StoppedWithout("north") == 0 {
			t.Errorf("status says that North may be stopped, though the disk of %s has hung", hung)
		}
		s.play("crash north \n run 6s")
		s.requireAdvice("See to the disk of " + hung)
	}
}
