package line

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// keepIdleFor saves a queue from being made anew for each of a trickle of writes.
const keepIdleFor = time.Second

// gate is the way to one shard, for the writes of one priority.
type gate struct {
	window
	count
	size    int // How many writes may be beyond the gate, besides those in spare places.
	spares  int // The sum of its queues'.
	room    int // How many may wait at it.
	senders []*sender
	turn    int // Where the next sharing out begins.

	open       bool // It is among Line.open.
	overloaded bool // Some queue is.

	owner      topology.NodeID // See Way.
	ownedHere  bool
	leastPath  time.Duration
	ownedSince time.Duration
}

// stopped reports whether the shard has been without an owner for longer than a failover takes. It then does no work that
// a window could pace. Its replicas still answer the keys that they have, and bound the number and the wait of the rest.
func (g *gate) stopped(now time.Duration) bool {
	return g.owner == 0 && now-g.ownedSince >= longestFailover
}

// count says where some writes are.
type count struct{ waiting, sent int }

func (c *count) unanswered() int { return c.waiting + c.sent }

// sender is one token's part of a gate.
type sender struct {
	count
	token   uint16
	markets markets
	queues  []*queue

	moved    []uint64 // The markets that have lately changed queues. See cancels.go.
	lastMove fence
}

// queue holds writes that leave in the order in which they came.
type queue struct {
	count
	gate   *gate
	sender *sender
	kind   kind
	market uint8 // See markets.note.
	spare  spare
	joined int // All the writes that it has ever taken.

	joining call.Sorter // Those that have come since the last Advance.
	slabs   fifo.Queue[waitingSlab]
	usedAt  time.Duration
	backAt  time.Duration // When the last write that it refused should come back.
	// cutUntil is a horizon after it last refused a write for its caller's patience. Its line is then too short to show a flood.
	cutUntil time.Duration
}

// kind parts a token's writes of one priority, so that a flood of one kind holds up no other.
type kind struct {
	op schema.Op
	// lone marks a change that was sent by itself. One suspension must not wait for the token's own list of thousands.
	lone bool
}

type waitingSlab struct {
	*call.Slab
	since  time.Duration
	behind fence // Only in a queue of cancels.
}

// add changes the queue's counts, and with them its sender's and its gate's.
func (q *queue) add(waiting, sent int) {
	for _, c := range [...]*count{&q.count, &q.sender.count, &q.gate.count} {
		c.waiting += waiting
		c.sent += sent
	}
}

func (g *gate) queues(yield func(*queue) bool) {
	for _, s := range g.senders {
		for _, q := range s.queues {
			if !yield(q) {
				return
			}
		}
	}
}

// queueFor makes the queue if there is none.
func (g *gate) queueFor(token uint16, kind kind, marketHash uint64) *queue {
	at := slices.IndexFunc(g.senders, func(s *sender) bool { return s.token == token })
	if at < 0 {
		at, g.senders = len(g.senders), append(g.senders, &sender{token: token})
	}
	s := g.senders[at]
	market := s.markets.note(marketHash, s.noteMove)
	if kind.op == schema.Cancel && !s.leftBetsBehind(marketHash) {
		kind.op = schema.Place
	}
	for _, q := range s.queues {
		if q.kind == kind && q.market == market {
			return q
		}
	}
	s.queues = append(s.queues, &queue{gate: g, sender: s, kind: kind, market: market})
	return s.queues[len(s.queues)-1]
}

// take returns the queue's oldest slab, or the first so many of its writes.
func (q *queue) take(most int) *call.Slab {
	first := q.slabs.At(0)
	if first.Len() <= most {
		return q.slabs.Pop().Slab
	}
	var head *call.Slab
	head, first.Slab = first.Cut(most)
	return head
}

// room returns how many writes may wait in the queue: what the others leave, or else its part. Tokens have equal parts, and then each token's queues.
func (q *queue) room() int {
	g := q.gate
	return max(g.room-(g.waiting-q.waiting), 1+g.room/len(g.senders)/len(q.sender.queues))
}

// full reports whether the queue's next write must be refused.
func (q *queue) full() bool { return q.gate.waiting >= q.gate.room && q.waiting >= q.room() }

// outlasts reports whether a write would spend over half of its caller's patience in the queue. It would then be answered to
// nobody, and sent again. Once all are, the copies alone keep the line long.
func (q *queue) outlasts(patience, now time.Duration) bool {
	most := min(patience/2, Longest)
	return q.wait(now) > most || time.Duration(q.waiting)*Longest > time.Duration(q.room())*most
}

// noteLines comes at the end of every Advance. It leaves a calm gate's queues alone, since each would be a cache miss.
func (g *gate) noteLines(now time.Duration) {
	if g.waiting == 0 && !g.overloaded {
		return
	}
	g.overloaded = false
	for q := range g.queues {
		q.spare.noteLine(now, g.horizon(), q.waiting)
		g.overloaded = g.overloaded || q.spare.overloaded
	}
}

// resize follows the window, while so many shards need a loan, and streams have such an allowance.
func (g *gate) resize(now time.Duration, borrowers, allowance int) {
	// Before a shard has shown its rate, there is room for three of the largest message.
	const roomPerLoan = 4
	forWaits := 0
	g.spares = 0
	for q := range g.queues {
		g.spares += q.spare.places.whole()
		forWaits += q.forWait(now)
	}
	loan := loanOf(borrowers, g.overloaded)
	g.size = min(g.earned()+loan+g.forLine()+forWaits, widestWindow)
	g.room = max(g.longestLine(), roomPerLoan*loan)
	if !g.overloaded { // Its rate may still be rising, and a stream may spend all of its credits here.
		g.room = max(g.room, allowance/borrowers)
	}
}

// forgetIdle drops the queues that have long been empty, and the senders that have no other.
func (g *gate) forgetIdle(now time.Duration) {
	g.senders = slices.DeleteFunc(g.senders, func(s *sender) bool {
		s.queues = slices.DeleteFunc(s.queues, func(q *queue) bool { return q.unanswered() == 0 && now-q.usedAt > keepIdleFor })
		return len(s.queues) == 0
	})
}
