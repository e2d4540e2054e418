package load

import (
	"testing"
	"time"
)

func TestGarbageIsCollectedBeforeEachBurstAndNotInIt(t *testing.T) {
	day, err := NewBigDay(Workload{Duration: 2 * time.Minute, HotHome: "north"}, 0.001)
	if err != nil {
		t.Fatal(err)
	}
	for _, lasts := range []time.Duration{6 * time.Second, 7 * time.Second, 11 * time.Second, 19 * time.Second, time.Hour} {
		c := collector{room: uint64(lasts), day: day} // A byte for each nanosecond.
		var last time.Duration
		for now := reviewEvery; now < day.Length(); now += reviewEvery {
			inBurst := day.InBurst(now, now+1)
			if age := now - last; age > 2*lasts+reviewEvery || inBurst && age > 8*time.Second {
				t.Fatalf("with room for %v, the last collection before %v was at %v", lasts, now, last)
			}
			if c.isDue(now, uint64(now-last), 0) {
				if last = now; inBurst {
					t.Fatalf("with room for %v, it collected in the burst at %v", lasts, now)
				}
			}
		}
	}
}
