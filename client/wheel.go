package client

import (
	"context"
	"sync"
	"time"
)

const (
	// An alarm rings at most about two ticks late.
	tick = time.Millisecond
	// wheelSlots is one turn of the wheel. A later alarm goes round again.
	wheelSlots = 1024
)

// instant is the time since a Client began, by the monotonic clock.
type instant time.Duration

// wheel holds the alarms of all flights. Nearly every alarm is a hedge that is
// never needed, so setting one is an append, and none is ever cancelled: it rings
// for a flight that has finished, and nothing happens.
type wheel struct {
	began time.Time
	wake  chan struct{} // Tells run that the wheel is no longer empty.

	mu     sync.Mutex
	slots  [wheelSlots][]alarm
	turned int64 // The last tick whose slot was emptied.
	count  int
	closed bool
}

type alarm struct {
	flight *flight
	at     instant
}

func newWheel() *wheel { return &wheel{began: time.Now(), wake: make(chan struct{}, 1)} }

func (w *wheel) now() instant                  { return instant(time.Since(w.began)) }
func (w *wheel) instantOf(t time.Time) instant { return instant(t.Sub(w.began)) }

func (w *wheel) add(a alarm) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return ErrClosed
	}
	if w.count++; w.count == 1 {
		w.turned = int64(w.now()) / int64(tick) // The wheel stood still while it was empty.
		signal(w.wake)
	}
	due := min(max(int64(a.at)/int64(tick)+1, w.turned+1), w.turned+wheelSlots)
	w.slots[due%wheelSlots] = append(w.slots[due%wheelSlots], a)
	return nil
}

// run rings alarms until ctx ends, and then gives up every unfinished flight.
func (w *wheel) run(ctx context.Context) {
	defer w.close()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var due []alarm
	for ticks := ticker.C; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
			ticks = ticker.C
		case <-ticks:
			now := w.now()
			var empty bool
			if due, empty = w.turn(now, due[:0]); empty {
				ticks = nil
			}
			w.ring(due, now)
			clear(due)
		}
	}
}

// turn appends the alarms of every slot up to now, and says if none is left.
func (w *wheel) turn(now instant, due []alarm) (_ []alarm, empty bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.turned < int64(now)/int64(tick) {
		w.turned++
		slot := &w.slots[w.turned%wheelSlots]
		due = append(due, *slot...)
		clear(*slot)
		*slot = (*slot)[:0]
	}
	w.count -= len(due)
	return due, w.count == 0
}

func (w *wheel) ring(due []alarm, now instant) {
	for _, a := range due {
		switch {
		case a.flight.finished.Load():
		case a.at > now:
			_ = w.add(a) // Only run closes the wheel, and run is the caller.
		default:
			a.flight.ring(a.at, now)
		}
	}
}

func (w *wheel) close() {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	for _, slot := range w.slots {
		for _, a := range slot {
			if !a.flight.finished.Load() {
				a.flight.giveUp(ErrClosed)
			}
		}
	}
}

// signal leaves a token in a channel that has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
