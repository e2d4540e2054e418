package lease

import "time"

// paceRatio is how many times faster than another a clock must run to count as
// off. It is far beyond drift, so that uneven delays seldom trip it.
const paceRatio = 3

// Pace compares this node's clock with one peer's.
//
// A replica whose clock races or has stopped follows perfectly well, and cannot
// keep a lease: it gives each up at once, or never renews. Setbacks cannot hold
// it back, since it would time its own rest.
type Pace struct {
	started      bool
	theirs, ours Instant
	off          bool
}

// Compare takes the time on a message from the peer, and the time at which it
// arrived. It judges afresh whenever either clock has gone on by span.
func (p *Pace) Compare(theirs, ours Instant, span time.Duration) {
	a, b := theirs.Since(p.theirs), ours.Since(p.ours)
	if !p.started || max(a, b) >= span {
		*p = Pace{started: true, theirs: theirs, ours: ours, off: p.started && min(a, b) < max(a, b)/paceRatio}
	}
}

// Off reports whether the two clocks disagreed when they were last judged.
func (p *Pace) Off() bool { return p.off }
