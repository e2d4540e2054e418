package admission

import "time"

// speed is how fast a shard answers. A request that took the nth place and waited for t shows that it
// answers n in t. Unlike a count of answers, that is true from the first, and however they are bunched.
type speed struct {
	requests, places sum
	waits            sum // In milliseconds.
}

func (s *speed) add(place int32, waited time.Duration) {
	s.requests.add(1)
	s.places.add(int64(place))
	s.waits.add(waited.Milliseconds() + 1)
}

func (s *speed) decay(horizon, elapsed time.Duration) {
	s.requests.decay(horizon, elapsed)
	s.places.decay(horizon, elapsed)
	s.waits.decay(horizon, elapsed)
}

func (s *speed) answersIn(d time.Duration) int {
	return int(int64(s.places) * d.Milliseconds() / int64(max(s.waits, 1)))
}

func (s *speed) meanWait() time.Duration {
	return time.Duration(s.waits/max(s.requests, 1)) * time.Millisecond
}

// sum is a total that fades, so that it is about that of the last horizon. It counts in fractions,
// but is a whole number, because floating point may round differently between machines.
type sum int64

const fractions = 1 << 12

func (s *sum) add(n int64) { *s += sum(n * fractions) }

func (s *sum) removeOne() { *s = max(*s-fractions, 0) }

// addOver adds one that may have come at any time in the last step. A caller that was stalled
// brings all of that time's requests at once, and they must not look like a surge.
func (s *sum) addOver(horizon, step time.Duration) {
	one := sum(fractions)
	one.decay(horizon, step)
	*s += one
}

func (s *sum) decay(horizon, elapsed time.Duration) {
	*s = *s * sum(horizon.Milliseconds()) / sum((horizon + elapsed).Milliseconds())
}

func (s sum) perSecond(horizon time.Duration) int {
	return int(int64(s) * time.Second.Milliseconds() / horizon.Milliseconds() / fractions)
}
