package convert

import (
	"sync"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Reusable stands for a message whose parts are needed only for a moment. The codecs take it in that message's place.
//
// A decoded bet takes 300 bytes. Memory that the last message had is still in the processor's cache, and fresh memory never is.
type Reusable struct {
	message any
	room    room
}

// mostReused is the longest list whose memory is kept. A paused stream holds that, however short its own list is.
const mostReused = 1024

var reusables = sync.Pool{New: func() any { return new(Reusable) }}

// Reuse takes an empty message.
func Reuse(message any) *Reusable {
	r := reusables.Get().(*Reusable)
	r.message = message
	return r
}

// Release ends the use of the message's items. Their strings stay good.
func (r *Reusable) Release() {
	if r.message = nil; r.room.items.size <= mostReused {
		r.room.empty()
		reusables.Put(r)
	}
}

// unwrap returns the message that a codec's argument stands for, and its room if it has one.
func unwrap(message any) (any, *room) {
	if r, ok := message.(*Reusable); ok {
		return r.message, &r.room
	}
	return message, nil
}

// room is the memory for one message's items.
type room struct {
	items    bulk[pb.Item]
	itemList bulk[*pb.Item]
	bets     bulk[pb.Bet]
	times    bulk[timestamppb.Timestamp]
	reads    bulk[pb.ReadItem]
	readList bulk[*pb.ReadItem]
}

// sizedFor takes the length of the list that is about to be read. If r is nil, it returns a new room.
func (r *room) sizedFor(count int) *room {
	if r == nil {
		r = new(room)
	}
	r.items.size, r.bets.size, r.times.size, r.reads.size = count, count, 2*count, count
	return r
}

func (r *room) empty() {
	r.items.empty()
	r.itemList.empty()
	r.bets.empty()
	r.times.empty()
	r.reads.empty()
	r.readList.empty()
}

// bulk hands out zero values, which it allocates many at a time.
type bulk[T any] struct {
	size int // How many.
	used []T // Beyond its length, it is zero.
}

func (b *bulk[T]) take(n int) []T {
	if cap(b.used)-len(b.used) < n {
		b.used = make([]T, 0, max(b.size, n))
	}
	from, to := len(b.used), len(b.used)+n
	b.used = b.used[:to]
	return b.used[from:to:to]
}

func (b *bulk[T]) next() *T { return &b.take(1)[0] }

func (b *bulk[T]) into(field **T) *T {
	*field = b.next()
	return *field
}

func (b *bulk[T]) empty() {
	clear(b.used)
	b.used = b.used[:0]
}
