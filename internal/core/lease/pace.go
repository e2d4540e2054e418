package lease

import "time"

// paceRatio is how many times faster than another a clock must run to count as
// off. It is far beyond drift, so that uneven delays seldom trip it.
const paceRatio = 3

// Pace compares the rate of this node's monotonic clock with one peer's.
//
// A replica whose clock races or has stopped is a good follower, but cannot keep a lease: it
// gives each one up at once, or never renews. A BackOff does not stop it from
// standing again, since it would time that on the same bad clock.
type Pace struct {
	started      bool
	theirs, ours Instant
	off          bool
}

// Compare takes the sender's time on a message from the peer, and our time when it arrived. It
// compares the rates again whenever either clock has advanced by span.
func (p *Pace) Compare(theirs, ours Instant, span time.Duration) {
	a, b := theirs.Since(p.theirs), ours.Since(p.ours)
	if !p.started || max(a, b) >= span {
		*p = Pace{started: true, theirs: theirs, ours: ours, off: p.started && min(a, b) < max(a, b)/paceRatio}
	}
}

// Off reports whether the two clocks disagreed when they were last judged.
func (p *Pace) Off() bool { return p.off }
