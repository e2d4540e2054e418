package service

import (
	"iter"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// waiting holds calls until a record appears under their key.
type waiting struct {
	calls keyed.Queue[waiter] // Under the ledger's hash of their keys.
	open  int                 // Those in calls that are unanswered.

	dispatched uint64 // Calls up to this one have gone to the present owner.
	rewoundAt  lease.Instant

	// late numbers the calls that had already waited long for another shard. They expire before those in front of them.
	late []uint64

	taken queued // Scratch space for on.
}

type waiter struct {
	call.Ref        // Zero if it has expired out of turn.
	since, deadline lease.Instant
	arrivedAt       lease.Instant // See arrival.
	answered        bool
}

func (w *waiting) oldest() *waiter { return w.calls.At(w.calls.Oldest()) }

// add takes a call that has a ref.
func (w *waiting) add(q *queued, since lease.Instant, hash uint64) {
	*w.calls.Push(hash) = waiter{Ref: q.ref, since: since, deadline: q.Deadline, arrivedAt: q.arrival.at}
	w.open++
	if q.Deadline.Since(since) < MaxWait-mayOverrun {
		w.late = append(w.late, w.calls.Newest())
	}
}

// overtaken reports whether most calls have been answered ahead of the oldest, and so have most of its own token's. The owner
// takes each token's requests in order, but for those of busy markets, so the oldest was lost on the way, and its wait is no sign of congestion.
func (w *waiting) overtaken() bool {
	if 2*w.open >= w.calls.Len() {
		return false
	}
	first, lead := w.oldest().Slab, 0
	for n := w.calls.Oldest(); n <= w.calls.Newest(); n++ {
		switch c := w.calls.At(n); {
		case c.Slab == nil || c.Slab.Bearer != first.Bearer || c.Slab.Busy != first.Busy:
		case c.answered:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// on yields the calls that wait on key, and decodes each into w.taken.
func (w *waiting) on(key *schema.Key, hash uint64) iter.Seq[*waiter] {
	return func(yield func(*waiter) bool) {
		for n := w.calls.Find(hash); n != 0; n = w.calls.Before(n) {
			c := w.calls.At(n)
			if c.Slab == nil {
				continue
			}
			if w.taken.read(c.Ref, c.since); w.taken.Request.Key != *key {
				continue
			}
			if c.answered || !yield(c) { // If it is answered, so is every older call with this key.
				return
			}
		}
	}
}

// take calls answer for every call that waits on key, and marks it answered. answer must not keep the pointer.
func (w *waiting) take(key *schema.Key, hash uint64, answer func(*queued)) {
	for c := range w.on(key, hash) {
		c.answered, w.taken.Deadline = true, c.deadline
		w.open--
		answer(&w.taken)
	}
}

// expire gives up on the calls whose time ran out before now.
func (w *waiting) expire(now lease.Instant, giveUp func(call.Ticket)) {
	w.late = slices.DeleteFunc(w.late, func(n uint64) bool {
		if n < w.calls.Oldest() { // A sweep has taken it.
			return true
		}
		c := w.calls.At(n)
		if !c.answered && c.deadline < now {
			giveUp(c.Ticket())
			*c = waiter{answered: true} // With no key, since older calls with its key may still wait. See take.
			w.open--
		}
		return c.answered
	})
	w.sweep(now.Add(-MaxWait), giveUp)
}

// sweep drops answered calls from the front of the queue, and gives up on those that
// arrived before deadline.
func (w *waiting) sweep(deadline lease.Instant, giveUp func(call.Ticket)) {
	for ; w.calls.Len() > 0; w.calls.Pop() {
		if c := w.oldest(); !c.answered {
			if c.since >= deadline {
				return
			}
			giveUp(c.Ticket())
			w.open--
		}
	}
}

// allDispatched reports whether every call has gone to the present owner.
func (w *waiting) allDispatched() bool {
	return max(w.dispatched, w.calls.Oldest()-1) == w.calls.Newest()
}

// next returns the oldest call that has yet to go to the present owner, or nil.
func (w *waiting) next() *waiter {
	for w.dispatched = max(w.dispatched, w.calls.Oldest()-1); w.dispatched < w.calls.Newest(); {
		w.dispatched++
		if c := w.calls.At(w.dispatched); !c.answered {
			return c
		}
	}
	return nil
}

// rewind marks every call as not yet dispatched, so that all go to the owner again.
func (w *waiting) rewind(now lease.Instant) { w.dispatched, w.rewoundAt = 0, now }
