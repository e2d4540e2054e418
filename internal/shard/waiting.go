package shard

import (
	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/ledger"
)

// waiting holds calls until a record appears under their key. Calls are
// numbered from 1 in order of arrival.
type waiting struct {
	calls  fifo[waiter]
	popped uint64                // Calls that have left the front.
	open   int                   // Those in calls that are unanswered.
	byKey  map[ledger.Key]uint64 // The newest unanswered call for each key.

	dispatched uint64 // Calls up to this one have gone to the present owner.
	rewoundAt  lease.Instant
}

type waiter struct {
	Call
	since    lease.Instant
	earlier  uint64 // The call before it for the same key, if any.
	answered bool
}

func (w *waiting) newest() uint64 { return w.popped + uint64(w.calls.len()) }

func (w *waiting) get(n uint64) *waiter { return w.calls.at(int(n - w.popped - 1)) }

func (w *waiting) add(c *Call, now lease.Instant) {
	w.calls.push(waiter{Call: *c, since: now, earlier: w.byKey[c.Request.Key]})
	w.byKey[c.Request.Key] = w.newest()
	w.open++
}

// overtaken reports whether most calls have been answered ahead of the oldest. The
// owner takes them in order, so that one was lost, and is not held up in a queue.
func (w *waiting) overtaken() bool { return 2*w.open < w.calls.len() }

// take hands answer every call that waits on key.
func (w *waiting) take(key ledger.Key, answer func(*Call)) {
	n, ok := w.byKey[key]
	if !ok {
		return
	}
	delete(w.byKey, key)
	for n > w.popped {
		c := w.get(n)
		answer(&c.Call)
		c.answered, n = true, c.earlier
		w.open--
	}
}

// sweep drops answered calls from the front, and hands expire those that have
// waited since before the deadline.
func (w *waiting) sweep(deadline lease.Instant, expire func(*Call)) {
	for w.calls.len() > 0 {
		if c := w.calls.at(0); !c.answered {
			if c.since >= deadline {
				return
			}
			expire(&c.Call)
			w.open--
			if w.byKey[c.Request.Key] == w.popped+1 {
				delete(w.byKey, c.Request.Key)
			}
		}
		w.calls.pop()
		w.popped++
	}
}

// next returns the oldest call that has yet to go to the present owner, or nil.
func (w *waiting) next() *Call {
	for w.dispatched = max(w.dispatched, w.popped); w.dispatched < w.newest(); {
		w.dispatched++
		if c := w.get(w.dispatched); !c.answered {
			return &c.Call
		}
	}
	return nil
}

// rewind has every call go to the owner again.
func (w *waiting) rewind(now lease.Instant) { w.dispatched, w.rewoundAt = 0, now }
