package line

import (
	"slices"
	"time"
)

// Tokens have equal shares, and nothing asks which of them is surging: a program that keeps a fixed number of writes open
// looks just like one with a steady load, and a wrong guess would keep itself true.
//
// Where a shard's own loop is the bottleneck, its replica gives tokens equal turns, and the line need only keep each supplied.
// A disk, a link or the cores serve all shards in order of arrival. A token then gets as much of them as it has
// places, in all of the node's windows together. So each may have as many as the token that has most.

const (
	// perTurn is the most that one queue takes of the places that others do not need, before the next has its turn.
	perTurn = 256
	// mostOverdrawn is how many times its size a window may lend to the tokens that have fewer places than another.
	mostOverdrawn = 2
)

// holdings counts the places that tokens have at the node. It is worked out only in an Advance in which they compete.
type holdings struct {
	byToken map[uint16]int
	// most leaves out what was only lent for equality's sake, or two floods would keep each other's places up.
	most  int
	known bool
}

func (h *holdings) count(now time.Duration, gates []*gate) {
	own := map[uint16]int{}
	*h = holdings{byToken: map[uint16]int{}, known: true}
	for _, g := range gates {
		for q := range g.queues {
			token := q.sender.token
			h.byToken[token] += q.sent
			own[token] += min(q.sent, q.share(now))
			h.most = max(h.most, own[token])
		}
	}
}

// share returns how many places the queue can count on. Tokens have equal parts of the window, and then each token's queues.
func (q *queue) share(now time.Duration) int {
	return max(q.gate.size/len(q.gate.senders)/len(q.sender.queues), 1) + q.spare.places.whole() + q.forWait(now)
}

// shareOut calls send for as many writes as each of a gate's queues may send now.
//
// A queue can always have its share, even if others have filled the window. That overdraws the window for a moment,
// and those who are over their shares then wait for longer. So no place lies idle in a reserve.
func (l *Line) shareOut(g *gate, held *holdings, send func(q *queue, writes int)) {
	if g.unanswered() <= g.size || g.stopped(l.now) {
		for q := range g.queues {
			send(q, q.ready())
		}
		return
	}
	others := len(g.senders) - 1
	if others > 0 && !held.known {
		held.count(l.now, l.open)
	}
	var hungry []*queue
	for q := range g.queues {
		send(q, min(q.ready(), min(q.share(l.now), widestWindow)-q.sent))
		if others > 0 {
			token, ceiling := q.sender.token, min(mostOverdrawn*g.size/others/len(q.sender.queues), widestWindow)
			lent := max(min(q.ready(), ceiling-q.sent, held.most-held.byToken[token]), 0)
			held.byToken[token] += lent
			send(q, lent)
		}
		if q.ready() > 0 {
			hungry = append(hungry, q)
		}
	}
	for g.sent < g.size && len(hungry) > 0 {
		g.turn++
		at := g.turn % len(hungry)
		q := hungry[at]
		if send(q, min(q.ready(), g.size-g.sent, perTurn)); q.ready() == 0 {
			hungry = slices.Delete(hungry, at, at+1)
		}
	}
}
