package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// maxOutbox bounds the attempts that wait to be sent to one node or answered by
// it. A flight that finds an outbox full tries the other region, or waits.
const maxOutbox = 1 << 18

// outbox holds attempts from when they are made until they are answered. Each has
// a tag, which is how a stream's answers find their way back.
type outbox struct {
	wake chan struct{} // Tells the sender that the queue is no longer empty.

	held atomic.Int64 // Attempts, whether sent or not.

	mu      sync.Mutex
	queue   []parcel // Not yet sent, oldest first.
	lastTag uint64
	closed  bool

	// Answers have a lock of their own, so that a caller never queues behind
	// hundreds of them. It is taken before mu.
	sentMu sync.Mutex
	sent   map[uint64]attempt // Not yet answered.
}

type parcel struct {
	attempt
	tag uint64
}

func (o *outbox) put(a attempt) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed || o.held.Load() >= maxOutbox {
		return false
	}
	o.held.Add(1)
	o.lastTag++
	if o.queue = append(o.queue, parcel{a, o.lastTag}); len(o.queue) == 1 {
		signal(o.wake)
	}
	return true
}

// queued counts the attempts that are not yet sent.
func (o *outbox) queued() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue)
}

// take fills batch from the queue, up to its capacity, and counts those attempts
// as sent. It drops any whose flight has finished while it queued.
func (o *outbox) take(batch []parcel) []parcel {
	o.sentMu.Lock()
	defer o.sentMu.Unlock()
	if o.sent == nil {
		o.sent = make(map[uint64]attempt)
	}
	batch = o.dequeue(batch[:0])
	for _, p := range batch {
		o.sent[p.tag] = p.attempt
	}
	return batch
}

func (o *outbox) dequeue(batch []parcel) []parcel {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := 0
	for ; n < len(o.queue) && len(batch) < cap(batch); n++ {
		if p := o.queue[n]; !p.flight.finished.Load() {
			batch = append(batch, p)
		}
	}
	o.held.Add(int64(len(batch) - n))
	clear(o.queue[:n])
	if n == len(o.queue) {
		o.queue = o.queue[:0]
	} else {
		o.queue = o.queue[n:]
		signal(o.wake)
	}
	return batch
}

// settle removes the sent attempt that has a tag.
func (o *outbox) settle(tag uint64) (attempt, bool) {
	o.sentMu.Lock()
	defer o.sentMu.Unlock()
	a, ok := o.sent[tag]
	if ok {
		delete(o.sent, tag)
		o.held.Add(-1)
	}
	return a, ok
}

// settleAll removes every sent attempt.
func (o *outbox) settleAll() []attempt {
	o.sentMu.Lock()
	defer o.sentMu.Unlock()
	all := slices.Collect(maps.Values(o.sent))
	o.sent = nil
	o.held.Add(-int64(len(all)))
	return all
}

// waiting lists every attempt, sent or not.
func (o *outbox) waiting() []attempt {
	o.sentMu.Lock()
	defer o.sentMu.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	all := slices.Collect(maps.Values(o.sent))
	for _, p := range o.queue {
		all = append(all, p.attempt)
	}
	return all
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
}
