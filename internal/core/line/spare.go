package line

import "time"

// A queue whose writes are prompt has sparePerAnswer spare places for each answer of the last horizon. That carries
// it through a failover, and lets its rate rise many times over in one trip. They fade over spareLasts.
const (
	sparePerAnswer = 2
	spareLasts     = 2 * time.Second
)

// spare is what one queue may send beyond its share of the window. Each queue earns its own, so a flood cannot
// fill the owner's queue on the strength of the others' good record. The longer a write has queued, the less
// its answer brings, and late ones take it away as fast as the quickest bring it.
type spare struct {
	places  places
	recent  places // Answers, which fade over a horizon.
	fadedAt time.Duration
	late    bool // The last answers queued for longer than they may.

	// overloaded is true from when late answers have used up the places of a flood, until the queue has had no line for a horizon.
	overloaded bool
	waitedAt   time.Duration
}

func (s *spare) fade(now, horizon time.Duration) {
	elapsed := now - s.fadedAt
	s.places, s.recent, s.fadedAt = s.places.faded(elapsed, spareLasts), s.recent.faded(elapsed, horizon), now
}

// answered takes writes that left the line together and queued for so long beyond it. So many of their answers were final.
func (s *spare) answered(now, horizon, queued time.Duration, writes, final int, floods bool) {
	s.fade(now, horizon)
	s.recent += placesOf(final)
	s.late = queued > mostQueueing
	switch allowed := queueingIf(s.overloaded); {
	case s.late:
		s.places = max(s.places-sparePerAnswer*placesOf(writes), 0)
		s.overloaded = s.overloaded || floods && s.places == 0
	case queued < allowed:
		earned := (sparePerAnswer * placesOf(final)).times(allowed-max(queued, 0), allowed)
		s.places = max(s.places, min(s.places+earned, sparePerAnswer*s.recent))
	}
}

// noteLine takes the number of the queue's writes that have been kept waiting.
func (s *spare) noteLine(now, horizon time.Duration, waiting int) {
	if waiting > 0 {
		s.waitedAt = now
	} else if now-s.waitedAt >= horizon {
		s.overloaded = false
	}
}
