package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Sealing costs much the same however little it carries: an entry for each shard, a
// frame for each peer, a sync at each of them, and a woken thread for all of those.
// So a busy node saves most by sealing less often. It also rests between turns, but
// for less: a bet waits for one seal, and for four or five turns on its way.
const (
	// sealEvery is the least time between a node's entries.
	sealEvery = 2500 * time.Microsecond

	// Up to calmRate calls a second, the loop takes a turn as soon as anything
	// happens, because the wait is what matters. Beyond that it slows down, to one
	// seal in longestPeriod at busyRate, because then the cores are.
	calmRate, busyRate = 35_000, 80_000
	longestPeriod      = 8 * time.Millisecond
	turnsPerPeriod     = 4

	// It also slows down when it finds that it wakes late, which means that the cores
	// are short whatever the rate. Timers alone can be late by timerSlack.
	timerSlack        = time.Millisecond
	periodPerLateness = 4

	rateWindow = 50 * time.Millisecond
)

// pace decides how much the loop batches.
type pace struct {
	calls    int // In the present window.
	windowAt lease.Instant
	period   time.Duration // Zero while it is calm.
	sealedAt lease.Instant
	lateness time.Duration // A moving average.
}

// count notes the calls that a turn took.
func (p *pace) count(calls int, now lease.Instant) {
	p.calls += calls
	if window := now.Since(p.windowAt); window >= rateWindow {
		load := max(float64(p.calls)/window.Seconds()-calmRate, 0) / (busyRate - calmRate)
		wanted := max(time.Duration(load*load*float64(longestPeriod)), periodPerLateness*(p.lateness-timerSlack))
		p.period = (p.period + min(wanted, longestPeriod)) / 2
		p.calls, p.windowAt = 0, now
	}
}

// woke notes how long after it was due a turn began.
func (p *pace) woke(late time.Duration) { p.lateness += (min(late, longestPeriod) - p.lateness) / 8 }

// sealAt returns when decisions may next be sealed. A lone bet never waits.
func (p *pace) sealAt() lease.Instant { return p.sealedAt.Add(max(sealEvery, p.period)) }

// turnAt returns when the turn may begin that follows one begun at began.
func (p *pace) turnAt(began lease.Instant) lease.Instant { return began.Add(p.period / turnsPerPeriod) }
