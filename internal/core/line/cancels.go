package line

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A cancel that overtook its own bet would abort it, so cancels queue with bets. But a market changes queues when it turns busy
// or quiet, and leaves its earlier bets behind. Until those are answered, its cancels go to a queue of
// their own, and leave that only when all of the token's bets that came before them have been answered.

// mostMoved bounds the markets that are remembered to have changed queues. Once so many have, any may have.
const mostMoved = 64

// fence marks how far each of a token's queues of bets had got at some moment.
type fence []fencePost

type fencePost struct {
	queue  *queue
	joined int
}

// fenceBets appends to f.
func (s *sender) fenceBets(f fence) fence {
	for _, q := range s.queues {
		if q.kind.op == schema.Place {
			f = append(f, fencePost{q, q.joined})
		}
	}
	return f
}

// passed reports whether each queue has had as many answers as it then had writes.
func (f fence) passed() bool {
	return !slices.ContainsFunc(f, func(p fencePost) bool { return p.queue.joined-p.queue.unanswered() < p.joined })
}

func (s *sender) noteMove(market uint64) {
	if s.lastMove.passed() {
		s.moved = s.moved[:0]
	}
	if len(s.moved) < mostMoved && !slices.Contains(s.moved, market) {
		s.moved = append(s.moved, market)
	}
	s.lastMove = s.fenceBets(s.lastMove[:0])
}

// leftBetsBehind reports whether a market may have unanswered bets in a queue other than its present one.
func (s *sender) leftBetsBehind(market uint64) bool {
	return !s.lastMove.passed() && (len(s.moved) == mostMoved || slices.Contains(s.moved, market))
}

// ready returns how many of the queue's writes wait only for places.
func (q *queue) ready() (writes int) {
	if q.kind.op != schema.Cancel {
		return q.waiting
	}
	for i := 0; i < q.slabs.Len() && q.slabs.At(i).behind.passed(); i++ {
		writes += q.slabs.At(i).Len()
	}
	return writes
}
