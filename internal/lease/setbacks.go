package lease

import "time"

const (
	// A replica rests for firstRest after its second setback, and twice as long
	// after each further one, up to longestRest.
	firstRest   = 600 * time.Millisecond
	longestRest = 8 * firstRest
	// setbackMemory is how long a setback counts against a replica.
	setbackMemory = 10 * time.Second
)

// Setbacks remembers the bids and the leases that a replica has lost lately.
//
// A replica that is slow, or whose clock is wrong, looks as good as any other
// and loses every epoch that it tries for. Each try wins it fresh promises, which
// keep the healthy replicas from standing. So one that keeps losing rests: it
// stands only if nobody else could win, and is not handed the shard.
type Setbacks struct {
	any  bool
	last Instant
	rest time.Duration
}

// Add notes a setback. The first costs nothing, since it may be another's fault.
func (s *Setbacks) Add(now Instant) {
	if s.any && now.Since(s.last) < setbackMemory {
		s.rest = min(max(2*s.rest, firstRest), longestRest)
	} else {
		s.rest = 0
	}
	s.any, s.last = true, now
}

// Resting reports whether the replica should leave the shard to others.
func (s *Setbacks) Resting(now Instant) bool { return now.Since(s.last) < s.rest }
