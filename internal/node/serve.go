package node

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Nearly all the time of a turn goes on deciding and applying bets, which is each
// replica's own affair. So the loop serves its replicas one at a time, and when that
// would take long it has helpers serve some of them meanwhile. It waits for those,
// so that between turns there is nothing to lock or to reason about.
const (
	// workPerHelper is the work that pays for waking one more core. A busy loop has
	// longestPeriod for a turn, and gains little by finishing in less than half of it.
	workPerHelper = 4 * time.Millisecond
	maxHelpers    = 15

	// No replica is begun after serveTime, so that renewals go out however far
	// behind the node is. Those that are passed over go first in the next turn.
	serveTime = 12 * time.Millisecond
	// What one replica may spend on each kind of work in a turn. Finishing bets
	// gets more than starting them, so that work is not begun only to pile up.
	callTime    = 2 * time.Millisecond
	forwardTime = 3 * time.Millisecond
	flushTime   = 5 * time.Millisecond
	// pageTime is for the pages of all replicas together.
	pageTime = time.Millisecond

	// Calls leave the inbox quantum at a time. The clock is read far more often,
	// because each old key costs a read of the disk.
	quantum    = 256
	clockEvery = 16
)

// backlog is what a replica has yet to be served.
type backlog struct {
	forwards   []shard.Message
	calls      []addressedCall // Taken from the inbox, and not yet submitted.
	passedOver int             // Turns in a row.
	cost       time.Duration   // A moving average of the time that serving it takes.
}

// shift is the serving of one turn, and all that its goroutines share.
type shift struct {
	inbox *inbox
	now   shard.Time
	began time.Time
	// seal closes every replica's batch in the same turn, so that they share their frames and a sync.
	seal bool

	due    []*replica
	next   atomic.Int64 // The first of due that nobody has taken.
	calls  atomic.Int64 // How many have been submitted.
	sealed atomic.Bool
}

// serve has the dirty replicas do their work. Those that have more stay dirty.
func (l *loop) serve(now shard.Time) {
	s := &shift{inbox: &l.inbox, now: now, began: time.Now(), seal: now.Mono >= l.pace.sealAt()}
	s.due = l.due(s.seal)
	var helpers sync.WaitGroup
	for range helpersFor(s.due) {
		helpers.Go(func() { l.guard(s.work) })
	}
	l.guard(s.work)
	helpers.Wait()

	l.pace.count(int(s.calls.Load()), now.Mono)
	if s.sealed.Load() {
		l.pace.sealedAt = now.Mono
	}
	l.unsealed = l.unsealed && !s.seal || slices.ContainsFunc(s.due, (*replica).Unsealed)
}

// due returns the replicas to serve, in order. The costliest go early, so that
// the helpers finish together.
func (l *loop) due(seal bool) []*replica {
	l.inbox.mu.Lock()
	for _, r := range l.replicas {
		if r.urgent.len()+r.queue.len() > 0 || seal && r.Unsealed() {
			l.touch(r)
		}
	}
	l.inbox.mu.Unlock()
	slices.SortFunc(l.dirty, func(a, b *replica) int {
		return cmp.Or(cmp.Compare(b.passedOver, a.passedOver), cmp.Compare(b.cost, a.cost))
	})
	return l.dirty
}

// helpersFor goes by what the replicas have cost lately. It leaves a core for the
// connections and the disk.
func helpersFor(due []*replica) int {
	var work, longest time.Duration
	for _, r := range due {
		work, longest = work+r.cost, max(longest, r.cost)
	}
	if work < workPerHelper {
		return 0
	}
	// However many help, the turn lasts as long as its costliest replica.
	return max(0, min(int(work/max(workPerHelper, longest)), len(due)-1, runtime.GOMAXPROCS(0)-2, maxHelpers))
}

// work serves replicas until none is left. A helper that is slow to start thus
// holds nothing up: the others do its part.
func (s *shift) work() {
	for i := s.next.Add(1) - 1; int(i) < len(s.due); i = s.next.Add(1) - 1 {
		r, began := s.due[i], time.Now()
		if began.Sub(s.began) > serveTime {
			r.passedOver++
			continue
		}
		r.dirty, r.passedOver = s.serve(r), 0
		r.cost += (time.Since(began) - r.cost) / 4
	}
}

// serve reports whether it left work undone.
func (s *shift) serve(r *replica) (more bool) {
	more = s.submitCalls(r)
	more = s.takeForwards(r) || more
	if s.seal && r.Seal(s.now) {
		s.sealed.Store(true)
	}
	more = s.flush(r) || more
	r.room.Store(int64(r.Room()))
	return more
}

func (s *shift) submitCalls(r *replica) (more bool) {
	for began := time.Now(); ; {
		if len(r.calls) == 0 {
			s.inbox.mu.Lock()
			r.calls = r.queue.take(r.urgent.take(r.calls, quantum), quantum)
			s.inbox.mu.Unlock()
			if len(r.calls) == 0 {
				return false
			}
		}
		done := 0
		for late := false; done < len(r.calls) && !late; done++ {
			r.Submit(s.now, &r.calls[done].Call)
			late = done%clockEvery == clockEvery-1 && time.Since(began) > callTime
		}
		s.calls.Add(int64(done))
		if r.calls = slices.Delete(r.calls, 0, done); time.Since(began) > callTime {
			return true
		}
	}
}

// takeForwards has an owner decide what other replicas passed on.
func (s *shift) takeForwards(r *replica) (more bool) {
	taken := 0
	for began := time.Now(); taken < len(r.forwards) && time.Since(began) < forwardTime; taken++ {
		r.Receive(s.now, r.forwards[taken])
	}
	r.forwards = slices.Delete(r.forwards, 0, taken)
	return len(r.forwards) > 0
}

func (s *shift) flush(r *replica) (more bool) {
	for began := time.Now(); r.Flush(s.now); {
		if time.Since(began) > flushTime {
			return true
		}
	}
	return false
}

// submitPages gives the replicas reads of pages for up to pageTime, and reports
// whether any may be left.
func (l *loop) submitPages(now shard.Time) (more bool) {
	for began := time.Now(); time.Since(began) < pageTime; {
		l.inbox.mu.Lock()
		l.page = l.inbox.pages.take(emptied(l.page), 1)
		l.inbox.mu.Unlock()
		if len(l.page) == 0 {
			return false
		}
		l.touch(l.page[0].to).Submit(now, &l.page[0].Call)
	}
	return true
}

// sharedBudget is a budget that replicas on several goroutines may draw on.
type sharedBudget struct {
	mu     sync.Mutex
	budget shard.Budget
}

// Allows implements shard.Allowance.
func (b *sharedBudget) Allows(now lease.Instant) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.budget.Allows(now)
}

// Spend implements shard.Allowance.
func (b *sharedBudget) Spend(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.budget.Spend(bytes)
}
