package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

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

// The hung voter still answers. Once its owner has stopped sending it entries, it never learns who has left.
func TestANodeIsRemovedBesideAVoterWhoseDiskHasHung(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n add south-3 \n run 6s \n stall north-2 \n bet b at north-1 \n run 3s \n drop Append from all to north-2 \n drain south-1 \n run 10s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: s.nodes("south-1")[0].id}}))
}

// The witness renews the lease, but takes no entry, so only an election by everyone can vouch for North.
func TestARestartBesideAnExhaustedWitnessStopsNoShardForLong(t *testing.T) {
	s := &story{T: t, lease: 2 * time.Second}
	s.play("cluster 1+1+1 \n run 3s \n exhaust witness \n run 1s \n crash south \n run 500ms \n start south \n run 6s")
	if r := statusOf(s.nodes("south-1")[0]); r.Role == shard.Unvouched {
		t.Errorf("South has yet to be vouched for: %s", r.Waiting)
	}
}
