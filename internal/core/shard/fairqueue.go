package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

// fairQueue has a queue for each token, and serves them in turn. However many calls
// one token has waiting, another's waits for at most one of them.
type fairQueue struct {
	tokens []*tokenQueue // An empty one stays until the next expire.
	turn   int
	count  int
}

type tokenQueue struct {
	token uint16
	fifo.Queue[queued]
}

// push adds a call. If that makes more than bound, it drops the newest call of the token that has most.
// That is q itself, unless another token has more than q's.
func (f *fairQueue) push(q *queued, bound int) (dropped *queued) {
	own := f.queueOf(q.Token)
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

func (f *fairQueue) queueOf(token uint16) *tokenQueue {
	for _, t := range f.tokens {
		if t.token == token {
			return t
		}
	}
	t := &tokenQueue{token: token}
	f.tokens = append(f.tokens, t)
	return t
}

// pop takes a call from the next token that has one. There must be one.
func (f *fairQueue) pop() queued {
	for {
		f.turn = (f.turn + 1) % len(f.tokens)
		if t := f.tokens[f.turn]; t.Len() > 0 {
			f.count--
			return t.Pop()
		}
	}
}

// expire drops each token's oldest call for as long as mustLeave says so.
func (f *fairQueue) expire(mustLeave func(*fifo.Queue[queued]) bool, refuse func(*queued)) {
	for _, t := range f.tokens {
		for ; mustLeave(&t.Queue); t.Pop() {
			refuse(t.At(0))
			f.count--
		}
	}
	f.tokens = slices.DeleteFunc(f.tokens, func(t *tokenQueue) bool { return t.Len() == 0 })
}
