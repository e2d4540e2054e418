package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A clock's rate is in hundredths of true time. Honest clocks stay within the
// tenth of each other that the lease allows for.
const (
	slowestHonest = 96
	fastestHonest = 105
)

// wallAtStart is the wall clock when a run begins, unless it has limits.
const wallAtStart schema.Micros = 1_800_000_000_000_000

// midnight ends a day, a week and a month at once: it begins Monday, 1 February 2027.
const midnight schema.Micros = 1_801_440_000_000_000

// wallAt returns what a wall clock that is right shows at a moment of the run.
func (s *shape) wallAt(now time.Duration) schema.Micros {
	if s.limits() {
		return midnight + schema.Micros((now - s.midnightAt).Microseconds())
	}
	return wallAtStart + schema.Micros(now.Microseconds())
}

// clock is a node's idea of time.
type clock struct {
	start     schema.Micros // The true wall time when the run began.
	since     time.Duration // The true time at which it showed reading.
	reading   time.Duration
	rate      int64
	skew      time.Duration // Of the wall clock.
	worstSkew time.Duration // The furthest that it has been out, either way.
}

func (k *clock) read(now time.Duration) shard.Time {
	mono := k.reading + (now-k.since)*time.Duration(k.rate)/100
	return shard.Time{Mono: lease.Instant(mono), Wall: k.start + schema.Micros((now + k.skew).Microseconds())}
}

func (k *clock) honest() bool { return slowestHonest <= k.rate && k.rate <= fastestHonest }

// setClock makes the node's clock jump ahead, and run on at a new rate.
func (n *machine) setClock(jump time.Duration, rate int64) {
	k := &n.clock
	if jump > 0 || !k.honest() {
		n.clockLiedAt = n.now
	}
	k.reading, k.since, k.rate = time.Duration(k.read(n.now).Mono)+jump, n.now, rate
}

func (n *machine) skewClock(by time.Duration) {
	n.logf("%v's wall clock is ahead by %v", n.id, by)
	n.clock.skew = by
	n.clock.worstSkew = max(n.clock.worstSkew, by.Abs())
}

func (n *machine) mendClock() {
	n.setClock(0, slowestHonest+n.Int64N(fastestHonest-slowestHonest+1))
	n.clock.skew = 0
}

// clockSuspect reports whether a lease or promise that is still running could
// have been measured by a lying clock.
func (n *machine) clockSuspect() bool { return n.clockLiedWithin(max(2*n.lease, lease.Longest*10/9)) }

func (n *machine) clockLiedWithin(d time.Duration) bool {
	return !n.clock.honest() || n.clockLiedAt > 0 && n.now-n.clockLiedAt < d
}
