package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/lease"
)

// A turn costs much the same however little it carries: a sync, a frame for each
// peer, an entry for each shard, and a woken thread for each of those.
const (
	// sealEvery is the least time between a node's entries.
	sealEvery = 2500 * time.Microsecond

	// Up to calmRate calls a second, the loop takes a turn as soon as anything
	// happens, because the wait is what matters. Beyond that it rests between
	// turns, up to one in longestPeriod at busyRate, because then the cores are.
	calmRate, busyRate = 35_000, 80_000
	longestPeriod      = 8 * time.Millisecond

	rateWindow = 50 * time.Millisecond
)

// pace decides how much the loop batches.
type pace struct {
	calls    int // In the present window.
	windowAt lease.Instant
	period   time.Duration // The least from the start of one turn to the next.
	sealedAt lease.Instant
}

// count notes the calls that a turn took.
func (p *pace) count(calls int, now lease.Instant) {
	p.calls += calls
	if window := now.Since(p.windowAt); window >= rateWindow {
		load := (float64(p.calls)/window.Seconds() - calmRate) / (busyRate - calmRate)
		p.period = (p.period + time.Duration(min(max(load, 0), 1)*float64(longestPeriod))) / 2
		p.calls, p.windowAt = 0, now
	}
}

// sealAt returns when decisions may next be sealed. A lone bet never waits.
func (p *pace) sealAt() lease.Instant { return p.sealedAt.Add(sealEvery) }
