package client

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// instant is the time since a Client began, by the monotonic clock.
type instant time.Duration

// timers gives each unfinished flight a runtime timer, and ends them all when the Client closes.
type timers struct {
	began  time.Time
	firing sync.RWMutex // Held for reading while a timer's function runs.

	mu      sync.Mutex
	flights list.List
	closed  bool
}

func newTimers() *timers { return &timers{began: time.Now()} }

func (t *timers) now() instant                   { return instant(time.Since(t.began)) }
func (t *timers) instantOf(at time.Time) instant { return instant(at.Sub(t.began)) }

// set is called with the flight's lock held.
func (t *timers) set(f *flight) error {
	wait := time.Duration(f.alarm - t.now())
	if f.timer != nil {
		f.timer.Reset(wait)
		return nil
	}
	t.mu.Lock()
	if t.closed {
		t.mu.Unlock()
		return ErrClosed
	}
	f.listed = t.flights.PushBack(f)
	t.mu.Unlock()
	f.timer = time.AfterFunc(wait, func() {
		t.firing.RLock()
		defer t.firing.RUnlock()
		f.ring(t.now())
	})
	return nil
}

func (t *timers) stop(f *flight) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.timer == nil {
		return
	}
	f.timer.Stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.flights.Remove(f.listed)
}

// run gives up every unfinished flight once ctx ends.
func (t *timers) run(ctx context.Context) {
	<-ctx.Done()
	t.firing.Lock()
	defer t.firing.Unlock()
	t.mu.Lock()
	t.closed = true
	var open []*flight
	for e := t.flights.Front(); e != nil; e = e.Next() {
		open = append(open, e.Value.(*flight))
	}
	t.mu.Unlock()
	for _, f := range open {
		f.giveUp(ErrClosed)
	}
}

// signal leaves a token in a channel that has room for one.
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
