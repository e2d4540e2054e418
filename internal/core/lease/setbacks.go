package lease

import "time"

const (
	// restTime also bounds the wait for a rival that looks able to win, and is not.
	restTime = 4 * time.Second
	// setbackMemory is how long a setback counts against a replica.
	setbackMemory = 10 * time.Second
)

// Setbacks remembers the bids and the leases that a replica has lost lately.
//
// A replica that is slow, or whose links flap, looks as good as any other
// and loses every epoch that it tries for. Each try wins it fresh promises, which
// keep the healthy replicas from standing. So one that keeps losing rests: it
// stands only if nobody else could win, and is not handed the shard.
type Setbacks struct {
	countsUntil, restsUntil Instant
}

// Add notes a setback. The first costs nothing, since it may be another's fault.
func (s *Setbacks) Add(now Instant) {
	if now < s.countsUntil {
		s.restsUntil = now.Add(restTime)
	}
	s.Warn(now)
}

// Warn uses up the setback that costs nothing.
func (s *Setbacks) Warn(now Instant) { s.countsUntil = now.Add(setbackMemory) }

// Resting reports whether the replica should leave the shard to others.
func (s *Setbacks) Resting(now Instant) bool { return now < s.restsUntil }
