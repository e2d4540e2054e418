package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestABurstIsALoadThatHasNotLasted(t *testing.T) {
	const peak = 4 << 20 // Bytes a second.
	var (
		load   tide
		now    lease.Instant
		logged int64
	)
	for _, step := range []struct {
		name     string
		rate     int64
		lasts    time.Duration
		bursting bool
	}{
		{"a trickle after silence", burstFloor / 2, time.Second, false},
		{"the start of the peak", peak, time.Second, true},
		{"the peak", peak, 4*time.Second + burstLingers, false},
		{"more of it", peak, time.Minute, false},
		{"a failover", 0, time.Second, false},
		{"the peak after that", peak, time.Second, false},
		{"the start of a burst", peak * 5 / 2, averageOver, true},
		{"10 s of that", peak * 5 / 2, 10 * time.Second, true},
		{"a second of collapse", peak / 2, time.Second, true},
		{"the peak again", peak, averageOver + burstLingers/2, false},
		{"a burst that never ends", peak * 5 / 2, 10*time.Second + burstLingers, false},
	} {
		var got bool
		for range step.lasts / Beat {
			now, logged = now.Add(Beat), logged+step.rate/int64(time.Second/Beat)
			got = load.bursting(logged, now)
		}
		if got != step.bursting {
			t.Errorf("%s: bursting is %v", step.name, got)
		}
	}
}
