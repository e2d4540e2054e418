package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/shard"
)

// Calls wait for the loop in queues of three kinds. Suspensions and resolves
// have one, which goes first. Each replica has one for its bets, and those take
// turns, so a hot market can overflow only its own. Reads of whole pages have
// one, because each may take as long as a thousand bets.
const (
	// A queue takes a burst of up to maxQueued. But one that has not been empty
	// for standingAfter is not absorbing a burst, only adding delay, and is cut
	// to maxStanding until it has been.
	maxQueued     = 32 << 10
	maxStanding   = 256
	standingAfter = 100 * time.Millisecond

	// A replica gives the loop this many calls before the next has its go.
	quantum = 256
	// The share of a turn that goes to each kind of work, so that renewals go out
	// however far behind the node is. Finishing bets gets more than starting
	// them, so that work is not begun only to pile up.
	pageTime    = time.Millisecond
	betTime     = 4 * time.Millisecond
	forwardTime = 6 * time.Millisecond
	flushTime   = 12 * time.Millisecond
	// A round that has begun may take overrun times as long before it is cut short.
	// Only old keys come near that: each costs a read of the disk.
	overrun    = 6
	clockEvery = 16 // Calls.
)

var busy = shard.Answer{Code: shard.Overloaded, Detail: "the node has more requests than it can take", RetryAfter: standingAfter}

// callQueue is guarded by the inbox's lock.
type callQueue struct {
	calls []addressedCall // Those before head have been taken.
	head  int
	since lease.Instant // When it was last empty.
}

func (in *inbox) queueFor(c *addressedCall) *callQueue {
	switch {
	case c.Request.Op.Urgent():
		return &in.urgent
	case c.Request.Limit > 0:
		return &in.pages
	}
	return &c.to.queue
}

func (q *callQueue) offer(c *addressedCall, now lease.Instant) bool {
	switch waiting := len(q.calls) - q.head; {
	case c.Request.Op == ledger.Place && int64(waiting) >= c.to.room.Load():
		return false
	case waiting == 0:
		q.since = now
	case waiting >= maxQueued, waiting >= maxStanding && now.Since(q.since) > standingAfter:
		return false
	}
	q.calls = append(q.calls, *c)
	return true
}

// take moves up to limit calls to the end of into.
func (q *callQueue) take(into []addressedCall, limit int) []addressedCall {
	taken := q.calls[q.head:min(q.head+limit, len(q.calls))]
	into, q.head = append(into, taken...), q.head+len(taken)
	if q.head > len(q.calls)/2 {
		left := copy(q.calls, q.calls[q.head:])
		clear(q.calls[left:])
		q.calls, q.head = q.calls[:left], 0
	}
	return into
}

// submitCalls gives the replicas as many calls as the turn has time for, and
// reports whether any may be left.
func (l *loop) submitCalls(now shard.Time) (more bool) {
	in := &l.inbox
	more = l.submitFor(betTime, now, &l.round, func(round []addressedCall) []addressedCall {
		round = in.urgent.take(round, len(l.kept)*quantum)
		for _, r := range l.kept {
			round = r.queue.take(round, quantum)
		}
		return round
	})
	return l.submitFor(pageTime, now, &l.page, func(round []addressedCall) []addressedCall { return in.pages.take(round, 1) }) || more
}

// submitFor submits round after round of calls, until there are none or the time
// is up. What it leaves in round goes first next time.
func (l *loop) submitFor(limit time.Duration, now shard.Time, round *[]addressedCall, take func([]addressedCall) []addressedCall) (more bool) {
	for began := time.Now(); time.Since(began) < limit; {
		if len(*round) == 0 {
			l.inbox.mu.Lock()
			*round = take(*round)
			l.inbox.mu.Unlock()
			if l.pace.count(len(*round), now.Mono); len(*round) == 0 {
				return false
			}
		}
		done := 0
		for calls := *round; done < len(calls) && (done%clockEvery != 0 || time.Since(began) < overrun*limit); done++ {
			l.touch(calls[done].to).Submit(now, &calls[done].Call)
		}
		*round = slices.Delete(*round, 0, done)
	}
	return true
}

// takeForwards has owners decide what other replicas passed on, for up to forwardTime.
func (l *loop) takeForwards(now shard.Time) {
	taken := 0
	for began := time.Now(); taken < len(l.forwards) && time.Since(began) < forwardTime; taken++ {
		l.touch(l.forwards[taken].to).Receive(now, l.forwards[taken].Message)
	}
	l.forwards = slices.Delete(l.forwards, 0, taken)
}
