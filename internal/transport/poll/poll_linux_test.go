package poll

import "testing"

// The kernel wakes nobody for an event that another goroutine has taken first.
func TestReadingAheadLeavesASleeperWhatWakesIt(t *testing.T) {
	p := newPoller(t)
	p.state.Store(asleep)
	p.Wake()
	p.ReadAhead()
	if events, _, err := p.epoll.Ready(); len(events) != 1 || err != nil {
		t.Errorf("%d events are left, with the error %v", len(events), err)
	}
}
