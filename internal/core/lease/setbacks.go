package lease

import "time"

const (
	// backOffTime is how long a replica backs off. It also bounds its wait for a rival that
	// looks able to win, and is not.
	backOffTime = 4 * time.Second
	// setbackWindow is how long a setback counts against a replica.
	setbackWindow = 10 * time.Second
)

// Setbacks is a replica's election back-off. A setback is a lost election or a lost lease.
//
// A replica that is slow, or whose links flap, looks as good as any other, yet loses every
// epoch that it tries for. Each try wins it fresh promises, which keep the healthy replicas
// from standing. So after two setbacks within setbackWindow it backs off: it stands only if
// nobody else could win, and is not handed the shard.
type Setbacks struct {
	countsUntil, backOffUntil Instant
}

// Add notes a setback. The first causes no back-off, since it may be another node's fault.
func (s *Setbacks) Add(now Instant) {
	if now < s.countsUntil {
		s.backOffUntil = now.Add(backOffTime)
	}
	s.Warn(now)
}

// Warn counts as a first setback, so that the next one starts a back-off.
func (s *Setbacks) Warn(now Instant) { s.countsUntil = now.Add(setbackWindow) }

// Resting reports whether the replica is backing off.
func (s *Setbacks) Resting(now Instant) bool { return now < s.backOffUntil }
