package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

const (
	// Up to calmRate calls a second, the node takes a turn as soon as anything
	// happens, because the wait is what matters. Beyond that it slows down, to one
	// seal in longestPeriod at busyRate, because then the cores are.
	calmRate, busyRate = 35_000, 80_000
	// turnsPerPeriod keeps rests short: a bet waits for one seal, but for four or five turns.
	turnsPerPeriod = 4
	// The node also slows down when it wakes late, which means that the cores are short
	// whatever the rate.
	periodPerLateness = 4
)

// pacer decides how much the node batches.
//
// Sealing costs much the same however little it carries: an entry for each shard, a
// frame for each peer, a sync at each of them, and a woken thread for all of those.
// So a busy node saves most by sealing less often.
type pacer struct {
	calls    int // In the present window.
	windowAt lease.Instant
	period   time.Duration // Between seals. Zero while the node is calm.
	sealAt   lease.Instant // When decisions may next be sealed. A lone bet never waits.
	restedAt lease.Instant // When the last rest was to end.
	lateness time.Duration // A moving average.
}

func (p *pacer) maySeal(now lease.Instant) bool { return now >= p.sealAt }

// count notes calls that were submitted to the node's replicas. Requests that replicas forward
// to their owner are not among them: the rates above count each bet once, where it is answered.
func (p *pacer) count(calls int) { p.calls += calls }

// woke notes how late a tick is. The node's own rest is no sign that cores are short.
func (p *pacer) woke(now lease.Instant, late time.Duration) {
	p.lateness += (max(0, min(late, now.Since(p.restedAt), longestPeriod)) - p.lateness) / 8
}

// plan notes what a turn did, and says when the next should be.
func (p *pacer) plan(began, ended lease.Instant, turn served, tickAt lease.Instant) NextTurn {
	if window := began.Since(p.windowAt); window >= rateWindow {
		// In thousandths, since floating point may round differently between machines.
		load := time.Duration(min(max(int64(p.calls)*int64(time.Second)/int64(window)-calmRate, 0)*1000/(busyRate-calmRate), 1000))
		wanted := max(longestPeriod*load*load/1_000_000, periodPerLateness*(p.lateness-timerSlack))
		p.period = (p.period + min(wanted, longestPeriod)) / 2
		p.calls, p.windowAt = 0, began
	}
	if turn.sealed {
		p.sealAt = began.Add(max(shortestPeriod, p.period))
	}
	p.restedAt = max(ended, began.Add(p.period/turnsPerPeriod))
	if turn.unsealed {
		return NextTurn{NotBefore: p.restedAt, Due: min(tickAt, p.sealAt)}
	}
	return NextTurn{NotBefore: p.restedAt, Due: tickAt}
}
