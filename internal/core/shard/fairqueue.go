package shard

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

// fairQueue has a queue for each token, and serves them in turn. However many calls
// one token has waiting, another's waits for at most one of them.
type fairQueue struct {
	tokens []*tokenQueue // An empty one stays for idleSweeps calls of expire.
	turn   int
	count  int
	byAge  bool // The last choice of nextOrOldest was the oldest.
}

type tokenQueue struct {
	token uint64
	idle  int // Calls of expire since it was last used.
	fifo.Queue[queued]
}

// idleSweeps keeps the memory of a queue that is emptied in every turn, for about a second.
const idleSweeps = 100

// push adds a call. If that makes more than bound, it drops the newest call of the token that has most.
// That is q itself, unless another token has more than q's.
func (f *fairQueue) push(q *queued, bound int) (dropped *queued) {
	own := f.queueOf(q)
	own.Push(*q)
	if f.count < bound {
		f.count++
		return nil
	}
	longest := own
	for _, other := range f.tokens {
		if other.Len() > longest.Len() {
			longest = other
		}
	}
	newest := longest.PopBack()
	return &newest
}

// queueOf goes by the bearer, which is all that a forwarded call has. A shard's errand for a client may have only its token.
func (f *fairQueue) queueOf(q *queued) *tokenQueue {
	token := cmp.Or(q.Request.Bearer, uint64(q.Token))
	for _, t := range f.tokens {
		if t.token == token {
			t.idle = 0
			return t
		}
	}
	t := &tokenQueue{token: token}
	f.tokens = append(f.tokens, t)
	return t
}

// pop takes a call from the next token that has one. There must be one.
func (f *fairQueue) pop() queued {
	f.count--
	return f.next().Pop()
}

// next passes the turn to the next token that has a call. There must be one.
func (f *fairQueue) next() *tokenQueue {
	for {
		f.turn = (f.turn + 1) % len(f.tokens)
		if t := f.tokens[f.turn]; t.Len() > 0 {
			return t
		}
	}
}

// nextOrOldest is next every second time. In between, it returns the token whose call has waited longest.
//
// Turns alone would overrule the credits. Those leave a token the rate that it had before another's surge, which may
// be more than an equal part of what the owner can do in that surge. Its calls would then pile up, while the flood's few
// went straight through. In order of arrival, each token gets the part that its credits give it. The turns
// in between are for the start of a surge, when the flood holds all the spare credits.
func (f *fairQueue) nextOrOldest() (oldest *tokenQueue) {
	if f.byAge = !f.byAge; !f.byAge {
		return f.next()
	}
	for _, t := range f.tokens {
		if t.Len() > 0 && (oldest == nil || t.At(0).since < oldest.At(0).since) {
			oldest = t
		}
	}
	return oldest
}

// expire drops each token's oldest call for as long as mustLeave says so.
func (f *fairQueue) expire(mustLeave func(*fifo.Queue[queued]) bool, refuse func(*queued)) {
	for _, t := range f.tokens {
		for t.idle++; mustLeave(&t.Queue); t.Pop() {
			refuse(t.At(0))
			f.count--
		}
	}
	f.tokens = slices.DeleteFunc(f.tokens, func(t *tokenQueue) bool { return t.Len() == 0 && t.idle > idleSweeps })
}
