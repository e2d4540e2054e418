package stock

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// wheel has calls advance when they are due, a millisecond's worth at a time. A runtime timer
// for each would start a goroutine and grow its stack, which in an overload took a sixth of the load's CPU.
// Nothing is taken off it: a call ignores an alarm that it no longer wants.
type wheel struct {
	open  context.Context // Once it has ended, every alarm is due.
	began time.Time

	mu      sync.Mutex
	due     map[tick][]*call
	rung    tick
	running bool // Its goroutine lasts only while there are alarms.
}

// tick counts milliseconds from wheel.began. The first that can be due is 1.
type tick int64

func newWheel(open context.Context) *wheel {
	return &wheel{open: open, began: time.Now(), due: map[tick][]*call{}}
}

func (w *wheel) tickAfter(wait time.Duration) tick {
	return tick((time.Since(w.began) + wait) / time.Millisecond)
}

// set returns the tick at which the call's alarm will ring.
func (w *wheel) set(c *call, wait time.Duration) tick {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.running {
		w.running, w.rung = true, max(w.rung, w.tickAfter(0))
		go w.run()
	}
	at := max(w.tickAfter(wait-1), w.rung) + 1
	w.due[at] = append(w.due[at], c)
	return at
}

func (w *wheel) run() {
	for at, calls, ok := w.take(); ok; at, calls, ok = w.take() {
		if calls == nil {
			_ = pause.For(w.open, time.Millisecond)
		}
		for _, c := range calls {
			c.advance(at)
		}
	}
}

// take returns the calls of the oldest tick that is due, or false if no alarm is left at all.
func (w *wheel) take() (at tick, calls []*call, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running = len(w.due) > 0; !w.running {
		return 0, nil, false
	}
	now, closed := w.tickAfter(0), w.open.Err() != nil
	for calls == nil && (w.rung < now || closed) {
		w.rung++
		calls = w.due[w.rung]
		delete(w.due, w.rung)
	}
	return w.rung, calls, true
}
