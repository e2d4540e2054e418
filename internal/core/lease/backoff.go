package lease

import "time"

// BackOff counts setbacks that follow closely on each other, and gives the rest that they have earned.
// Elections, returns home and paths between nodes all back off by it, each with its own Schedule.
type BackOff struct {
	Schedule
	setbacks       int
	restsUntil     Instant
	remembersUntil Instant
}

// Schedule says how a BackOff grows, and when it starts afresh.
type Schedule struct {
	Excused   int           // So many setbacks bring no rest.
	First     time.Duration // The rest after the next one.
	Doublings int           // How often further ones double it.
	Memory    time.Duration // How long after a rest another setback still adds to the count.
}

// Longest returns the rest after any number of setbacks.
func (s Schedule) Longest() time.Duration { return s.First << s.Doublings }

// Fail counts a setback, and begins its rest.
func (b *BackOff) Fail(now Instant) {
	if !b.Recent(now) {
		b.setbacks = 0
	}
	b.setbacks++
	b.RestAgain(now)
}

// RestAgain begins the last rest anew, for a setback that proves nothing more.
func (b *BackOff) RestAgain(now Instant) {
	b.restsUntil = now.Add(b.Rest())
	b.remembersUntil = b.restsUntil.Add(b.Memory)
}

// Warn begins no rest, but has a setback that comes soon count as a further one.
func (b *BackOff) Warn(now Instant) {
	b.setbacks = max(b.setbacks, 1)
	b.remembersUntil = now.Add(b.Memory)
}

// Reset ends the rest, and forgets the setbacks.
func (b *BackOff) Reset() { *b = BackOff{Schedule: b.Schedule} }

// Setbacks returns the count.
func (b *BackOff) Setbacks() int { return b.setbacks }

// Rest returns the length of the last rest, or zero.
func (b *BackOff) Rest() time.Duration {
	if b.setbacks <= b.Excused {
		return 0
	}
	return b.First << min(b.setbacks-b.Excused-1, b.Doublings)
}

// Stretch doubles a time-out for each setback, as often as the Schedule allows.
func (b *BackOff) Stretch(timeout time.Duration) time.Duration {
	return timeout << min(b.setbacks, b.Doublings)
}

// RestsUntil returns when the last rest ends, or zero.
func (b *BackOff) RestsUntil() Instant { return b.restsUntil }

// Resting reports whether the rest is still on.
func (b *BackOff) Resting(now Instant) bool { return now < b.restsUntil }

// RestingUpTo is Resting, for a caller that cannot afford a rest of more than limit.
func (b *BackOff) RestingUpTo(limit time.Duration, now Instant) bool {
	return b.Resting(now.Add(max(b.Rest()-limit, 0)))
}

// Recent reports whether another setback would add to the count.
func (b *BackOff) Recent(now Instant) bool { return b.setbacks > 0 && now < b.remembersUntil }
