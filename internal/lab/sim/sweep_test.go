package sim

import (
	"fmt"
	"slices"
	"testing"
)

// The stall is that of the script funds-a-stopped-market-takes-no-more, whose one deal could be lucky.
func TestRetriesOutrunTheSweepAfterAStall(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays 20 stalls")
	}
	t.Parallel()
	var accepted []int
	for seed := uint64(1); seed <= 20; seed++ {
		s := &story{T: t, seed: seed}
		s.play("cluster 2+2+1 funded\ndeposit d1 of 100 at south-1\ndrop Append from all to all\nstakes 20 of 1 at north-1\nrun 6s")
		s.play("stake late of 50 at north-1\nwithdraw w1 of 80 at south-1\nstop holding\ndeposit d2 of 50 at south-1\nrun 5s")
		var n int
		if _, err := fmt.Sscanf(s.play("rest"), "\n----\nof 20 bets, %d accepted", &n); err != nil {
			t.Fatalf("dice %d: %v: %q", seed, err, s.said)
		}
		accepted = append(accepted, n)
	}
	if slices.Sort(accepted); accepted[0] < 10 || accepted[len(accepted)/4] < 18 {
		t.Errorf("of 20 bets, the deals accepted %v; want 10 in each, and 18 in three of four", accepted)
	}
}
