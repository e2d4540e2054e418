package peers

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// A load is a burst while it is half as much again as is usual. One of under burstFloor bytes of log a second is none:
// that is a few thousand bets, which no hand-over holds up for long.
const burstFloor = 256 << 10

// tide tells a burst from a steady load, by the bytes that the node's logs take. Any load that lasts becomes
// the usual one, so what waits for the end of a burst also gets its turn at the highest peak.
type tide struct {
	present, usual float64       // Moving averages, in bytes a second.
	loadedFor      time.Duration // Since both were last under burstFloor.

	burstUntil lease.Instant

	logged   int64
	judgedAt lease.Instant
}

// bursting takes the bytes that have been logged since the boot.
func (t *tide) bursting(logged int64, now lease.Instant) bool {
	if elapsed := now.Since(t.judgedAt); elapsed >= Beat {
		rate := float64(logged-t.logged) / elapsed.Seconds()
		t.logged, t.judgedAt = logged, now
		follow(&t.present, rate, elapsed, averageOver)
		if t.loadedFor += elapsed; max(t.present, t.usual) < burstFloor { // The pause of a failover is no quiet spell.
			t.loadedFor = 0
		}
		// A quiet spell says little of what the cluster can carry, so it counts for no more than quietWeight.
		follow(&t.usual, rate, elapsed, min(quietWeight+t.loadedFor, usualOver))
	}
	// The logs also take less when a burst has become too much, and bets wait outside them. That is the worst time for a move.
	if t.present >= burstFloor && 2*t.present > 3*t.usual {
		t.burstUntil = now.Add(burstLingers)
	}
	return now < t.burstUntil
}

// follow moves an average over some time towards a sample that held for a part of that. The conversion keeps
// the product from being fused with the sum, whose last digit would then differ between machines.
func follow(mean *float64, sample float64, held, over time.Duration) {
	*mean += float64((sample - *mean) * (float64(min(held, over)) / float64(over)))
}
