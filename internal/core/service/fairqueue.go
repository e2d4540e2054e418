package service

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// fairQueue has a queue for each token, and serves them in turn. However many calls one token has
// waiting, another's waits for at most one turn of it. An item is a call, or a run of them.
type fairQueue[T any] struct {
	tokens []*tokenQueue[T] // An empty one stays for idleSweeps calls of expire.
	turn   int
	count  int // Of calls.
}

type tokenQueue[T any] struct {
	token uint64
	busy  bool // See call.Class.
	idle  int  // Calls of expire since it was last used.
	count int
	items fifo.Queue[inQueue[T]]

	twin    *tokenQueue[T] // The token's other queue, if it has had one.
	sitsOut bool           // It passed its last turn, for the twin's sake.
}

type inQueue[T any] struct {
	since lease.Instant
	count int // Its calls that have yet to be taken.
	item  T
}

// idleSweeps keeps the memory of a queue that is emptied in every turn, for about a second.
const idleSweeps = 100

// queueOf goes by the bearer, which is all that a forwarded call has. A shard's errand for a client may have only its token.
func (f *fairQueue[T]) queueOf(bearer uint64, token uint16) *tokenQueue[T] {
	return f.partOf(bearer, token, false)
}

// partOf is queueOf, but a token's busy markets have a queue of their own. At the start of a surge on one, its others need not wait behind it.
func (f *fairQueue[T]) partOf(bearer uint64, token uint16, busy bool) *tokenQueue[T] {
	name := cmp.Or(bearer, uint64(token))
	var twin *tokenQueue[T]
	for _, t := range f.tokens {
		if t.token == name && t.busy == busy {
			t.idle = 0
			return t
		} else if t.token == name {
			twin = t
		}
	}
	t := &tokenQueue[T]{token: name, busy: busy, twin: twin}
	if twin != nil {
		twin.twin = t
	}
	f.tokens = append(f.tokens, t)
	return t
}

// push adds an item of so many calls to a token's queue.
func (f *fairQueue[T]) push(own *tokenQueue[T], since lease.Instant, count int, item T) {
	own.items.Push(inQueue[T]{since: since, item: item})
	f.resize(own, own.newest(), count)
}

// resize notes that an item has gained or lost calls.
func (f *fairQueue[T]) resize(own *tokenQueue[T], item *inQueue[T], by int) {
	item.count += by
	own.count += by
	f.count += by
}

// trim follows a push, which added so many calls to own. While the queue holds more than bound, it drops the newest item of
// the token that has most. That is own, unless another has more. It drops no more than it must to make up for the push,
// since the rest may have come in under a higher bound.
func (f *fairQueue[T]) trim(own *tokenQueue[T], added, bound int, drop func(*T)) {
	for bound = max(bound, f.count-added); f.count > bound; {
		longest := own
		for _, other := range f.tokens {
			if other.count > longest.count {
				longest = other
			}
		}
		f.resize(longest, longest.newest(), -longest.newest().count)
		newest := longest.items.PopBack()
		drop(&newest.item)
	}
}

// pop takes a token's oldest item.
func (f *fairQueue[T]) pop(own *tokenQueue[T]) T {
	f.resize(own, own.oldest(), -own.oldest().count)
	return own.items.Pop().item
}

// next passes the turn to the next token that has a call. There must be one. A token's two queues share its turns.
func (f *fairQueue[T]) next() *tokenQueue[T] {
	for {
		f.turn = (f.turn + 1) % len(f.tokens)
		t := f.tokens[f.turn]
		if t.count == 0 {
			continue
		}
		if t.sitsOut = !t.sitsOut && t.twin != nil && t.twin.count > 0; !t.sitsOut {
			return t
		}
	}
}

// expire drops each token's oldest item for as long as mustLeave says so. That is asked only of a queue with calls.
func (f *fairQueue[T]) expire(mustLeave func(*tokenQueue[T]) bool, drop func(*T)) {
	for _, t := range f.tokens {
		for t.idle++; t.count > 0 && mustLeave(t); {
			oldest := f.pop(t)
			drop(&oldest)
		}
	}
	f.tokens = slices.DeleteFunc(f.tokens, func(t *tokenQueue[T]) bool { return t.count == 0 && t.idle > idleSweeps })
}

func (t *tokenQueue[T]) oldest() *inQueue[T] { return t.items.At(0) }
func (t *tokenQueue[T]) newest() *inQueue[T] { return t.items.At(t.items.Len() - 1) }

// delay returns how long the oldest call has waited.
func (t *tokenQueue[T]) delay(now lease.Instant) time.Duration {
	if t.count == 0 {
		return 0
	}
	return now.Since(t.oldest().since)
}
