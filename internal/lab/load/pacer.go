package load

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/lean"
)

const (
	// minWait makes rows that are due close together leave together, in one batch.
	// It is the most that a row is held back on purpose, and counts as its latency.
	minWait = 500 * time.Microsecond
	// LateAfter is how long after it was due a row must reach its client, to count as late.
	LateAfter = 20 * time.Millisecond
	// rowsPerReading bounds the rows that are judged by one reading of the clock.
	rowsPerReading = 256
)

// Punctuality counts a source's rows by when they were handed to a client.
type Punctuality struct {
	Rows int64
	Late int64 // This process was too slow for them.
	Held int64 // They were late behind a row that had to wait for room in its client.
}

// LateShare returns the share of the rows for which this process was too slow.
func (p Punctuality) LateShare() float64 { return float64(p.Late) / float64(max(p.Rows, 1)) }

// FellBehind reports whether those were so many that a p99.9 shows it.
func (p Punctuality) FellBehind() bool { return p.LateShare() > 0.001 }

// pacer waits for rows to come due.
type pacer struct {
	Punctuality
	lateIn  []int64 // The parts of Late, by the second in which they were due.
	history *history.History
	now     time.Duration
	blocked atomic.Bool // A client has had no room, and the rows have not caught up since.

	turn     func() // If set, it is called every lean.TurnEvery or so, whether the rows are early or late.
	turnedAt time.Duration
}

// await returns false if ctx has ended.
func (p *pacer) await(ctx context.Context, due time.Duration) bool {
	if p.Rows++; due > p.now || p.Rows%rowsPerReading == 0 {
		if p.now = p.history.Now(); due > p.now {
			p.blocked.Store(false)
			p.sleepUntil(ctx, due)
		} else if p.turn != nil && p.now-p.turnedAt >= lean.TurnEvery {
			p.takeTurn()
		}
		if ctx.Err() != nil {
			return false
		}
	}
	switch {
	case p.now-due <= LateAfter:
	case p.blocked.Load():
		p.Held++
	default:
		p.Late++
		p.lateIn = addAt(p.lateIn, int(max(due, 0)/time.Second), 1)
	}
	return true
}

func (p *pacer) sleepUntil(ctx context.Context, due time.Duration) {
	if p.turn == nil {
		_ = pause.For(ctx, max(due-p.now, minWait))
		p.now = p.history.Now()
		return
	}
	for p.now < due && ctx.Err() == nil {
		p.takeTurn()
		time.Sleep(lean.TurnEvery)
		p.now = p.history.Now()
	}
	p.turnedAt = p.now // The next turn is best taken after the rows that are now due, so that it writes them.
}

func (p *pacer) takeTurn() {
	p.turn()
	p.now = p.history.Now()
	p.turnedAt = p.now
}

// addAt adds to one of some counts, and first makes room for it.
func addAt(counts []int64, i int, more int64) []int64 {
	for len(counts) <= i {
		counts = append(counts, 0)
	}
	counts[i] += more
	return counts
}
