package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestTheOnlyRelayIsUsedAgainSoonAfterEachStall(t *testing.T) {
	w := newWorld(t)
	w.delay(s1, []topology.NodeID{n1, n2}, cut)
	w.run(2 * time.Second)
	relayed := func() bool { return w.views[n1].Of(s1).Via == w1 && w.views[s1].Of(n1).Via == w1 }
	if !relayed() {
		t.Fatal("the regions never went by way of the witness")
	}
	for stall := 1; stall <= 6; stall++ {
		w.stopped[w1] = true
		w.run(700 * ms)
		w.stopped[w1] = false
		for resumed := w.now; !relayed(); w.run(100 * ms) {
			if w.now.Since(resumed) > 10*time.Second {
				t.Fatalf("10 s after stall %d, the regions still have no path", stall)
			}
		}
		w.run(time.Second)
	}
}
