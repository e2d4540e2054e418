package topology

import (
	"math"
	"testing"
	"time"
)

func TestEachBootComesAfterTheLastWhateverTheClockSays(t *testing.T) {
	const today = 1_800_000_000 * time.Second
	var last Boot
	for i, wall := range []time.Duration{0, today, today, math.MinInt64, math.MaxInt64, math.MaxInt64, today} {
		next := last.Next(wall, math.MaxUint64>>(9*i))
		if !last.Before(next) || next.Before(last) {
			t.Errorf("at %v, boot %x follows %x", wall, next, last)
		}
		last = next
	}
	if first, second := Boot(0).Next(today, math.MaxUint64), Boot(0).Next(today+bootTick, 0); !first.Before(second) {
		t.Errorf("on empty disks, boot %x follows %x", second, first)
	}
}
