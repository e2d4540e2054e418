package client

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// instant is the time since a Client began, by the monotonic clock.
type instant time.Duration

// timers gives each unfinished call a runtime timer, and ends them all when the Client closes.
type timers struct {
	began  time.Time
	firing sync.RWMutex // Held for reading while a timer's function runs.

	mu     sync.Mutex
	calls  list.List
	closed bool
}

func newTimers() *timers { return &timers{began: time.Now()} }

func (t *timers) now() instant                   { return instant(time.Since(t.began)) }
func (t *timers) instantOf(at time.Time) instant { return instant(at.Sub(t.began)) }

// set starts or resets a call's timer. The call's lock must be held.
func (t *timers) set(p *pendingCall) error {
	wait := time.Duration(p.timerAt - t.now())
	if p.timer != nil {
		p.timer.Reset(wait)
		return nil
	}
	t.mu.Lock()
	if t.closed {
		t.mu.Unlock()
		return ErrClosed
	}
	p.element = t.calls.PushBack(p)
	t.mu.Unlock()
	p.timer = time.AfterFunc(wait, func() {
		t.firing.RLock()
		defer t.firing.RUnlock()
		p.onTimer(t.now())
	})
	return nil
}

func (t *timers) stop(p *pendingCall) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer == nil {
		return
	}
	p.timer.Stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls.Remove(p.element)
}

// run gives up every unfinished call once ctx ends.
func (t *timers) run(ctx context.Context) {
	<-ctx.Done()
	t.firing.Lock()
	defer t.firing.Unlock()
	t.mu.Lock()
	t.closed = true
	var open []*pendingCall
	for e := t.calls.Front(); e != nil; e = e.Next() {
		open = append(open, e.Value.(*pendingCall))
	}
	t.mu.Unlock()
	for _, p := range open {
		p.giveUp(ErrClosed)
	}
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
