package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// instant is the time since a Client began, by the monotonic clock.
type instant time.Duration

const (
	slotTime = instant(time.Millisecond)
	// slots span the usual timers. A longer one is looked at once on each lap of the wheel.
	slots = 512
	never = instant(math.MaxInt64)
)

// timers is a timing wheel for the unfinished calls, and ends them all when the Client closes.
//
// Nearly every call is answered before its timer is due. A runtime timer would have to be
// started and stopped for each, under a lock that sending and receiving share. Here nothing
// is stopped: an alarm that is no longer wanted is dropped when its slot comes round.
type timers struct {
	began  time.Time
	sooner chan struct{} // Tells run that wakeAt has moved.

	mu     sync.Mutex
	wheel  [slots][]alarm
	rung   instant // The slots up to this time have been emptied.
	wakeAt instant
	closed bool
}

type alarm struct {
	call *pendingCall
	at   instant
}

func newTimers() *timers {
	return &timers{began: time.Now(), sooner: make(chan struct{}, 1), wakeAt: never}
}

func (t *timers) now() instant                   { return instant(time.Since(t.began)) }
func (t *timers) instantOf(at time.Time) instant { return instant(at.Sub(t.began)) }

func (t *timers) slot(at instant) *[]alarm { return &t.wheel[at/slotTime%slots] }

// set has the call's onTimer run at p.timerAt, or earlier. The call's lock must be held.
func (t *timers) set(p *pendingCall) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return ErrClosed
	}
	due := max(p.timerAt+slotTime-1, t.rung+slotTime) / slotTime * slotTime
	slot := t.slot(due)
	*slot = append(*slot, alarm{p, p.timerAt})
	if due < t.wakeAt {
		t.wakeAt = due
		signal(t.sooner)
	}
	return nil
}

// run rings the alarms until ctx ends, and then gives up every unfinished call.
func (t *timers) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due []alarm
	for {
		select {
		case <-timer.C:
		case <-t.sooner:
		case <-ctx.Done():
			for _, a := range t.close() {
				a.call.giveUp(ErrClosed)
			}
			return
		}
		now := t.now()
		var wakeAt instant
		due, wakeAt = t.take(due[:0], now)
		timer.Reset(time.Duration(wakeAt - now))
		for _, a := range due {
			if !a.call.finished.Load() {
				a.call.onTimer(a.at, now)
			}
		}
		clear(due)
	}
}

// take empties the slots that are due, and finds the next that has an alarm.
func (t *timers) take(due []alarm, now instant) (_ []alarm, wakeAt instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := now / slotTime * slotTime
	for at := max(t.rung, last-slots*slotTime) + slotTime; at <= last; at += slotTime {
		slot := t.slot(at)
		due = append(due, *slot...)
		clear(*slot)
		*slot = (*slot)[:0]
	}
	t.rung = last
	t.wakeAt = never
	for at := last + slotTime; at <= last+slots*slotTime; at += slotTime {
		if len(*t.slot(at)) > 0 {
			t.wakeAt = at
			break
		}
	}
	return due, t.wakeAt
}

// close returns every alarm, and lets no more be set.
func (t *timers) close() []alarm {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	return slices.Concat(t.wheel[:]...)
}

// signal sends on a channel with a buffer of one, unless a signal is already waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// sleep returns nil after d, or ctx's error if that ends first.
func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
