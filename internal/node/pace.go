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

	// It also rests when it finds that it wakes late, which means that the cores
	// are short whatever the rate. Timers alone can be late by timerSlack.
	timerSlack      = time.Millisecond
	restPerLateness = 4

	rateWindow = 50 * time.Millisecond
)

// pace decides how much the loop batches.
type pace struct {
	calls    int // In the present window.
	windowAt lease.Instant
	period   time.Duration // The least from the start of one turn to the next.
	sealedAt lease.Instant
	lateness time.Duration // A moving average.
}

// count notes the calls that a turn took.
func (p *pace) count(calls int, now lease.Instant) {
	p.calls += calls
	if window := now.Since(p.windowAt); window >= rateWindow {
		load := max(float64(p.calls)/window.Seconds()-calmRate, 0) / (busyRate - calmRate)
		wanted := max(time.Duration(load*load*float64(longestPeriod)), restPerLateness*(p.lateness-timerSlack))
		p.period = (p.period + min(wanted, longestPeriod)) / 2
		p.calls, p.windowAt = 0, now
	}
}

// woke notes how long after it was due a turn began.
func (p *pace) woke(late time.Duration) { p.lateness += (min(late, longestPeriod) - p.lateness) / 8 }

// sealAt returns when decisions may next be sealed. A lone bet never waits.
func (p *pace) sealAt() lease.Instant { return p.sealedAt.Add(sealEvery) }
