package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
)

func TestADrillOfRecoveryLimitsEveryBet(t *testing.T) {
	burst := load.Surge{At: 20 * time.Second, For: 5 * time.Second}
	for _, c := range []struct {
		name      string
		due, took time.Duration
		want      []string
	}{
		{"just after the fault", 6 * time.Second, 500 * ms, []string{"400 ms: p99.9 of all bets from 0 s to 10 s"}},
		{"in time", 6 * time.Second, 390 * ms, nil},
		{"in the burst", 22 * time.Second, 900 * ms, nil},
		{"late in the burst", 22 * time.Second, 1100 * ms, []string{"1 s: p99.9 of all bets from 20 s to 25 s"}},
	} {
		s := newStory()
		for at := range 30 {
			s.bet("north.final", 1, time.Duration(at)*time.Second, 40*ms)
		}
		s.act(5*time.Second, "slow")
		s.bet("north.final", 1, c.due, c.took)
		r := &Report{tail: &tailLimit{burst: burst}}
		if measure(s.evidence).fill(r); !slices.EqualFunc(r.Tail.misses(), c.want, strings.HasPrefix) {
			t.Errorf("%s: missed %q, want %q", c.name, r.Tail.misses(), c.want)
		}
	}
}
