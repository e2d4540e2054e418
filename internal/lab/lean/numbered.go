package lean

import "github.com/kestrel-odds/homeward/internal/base/fifo"

// numbered holds things under consecutive numbers, from 0. They end in about that order, so
// neighbours in time are neighbours in memory. A map would cost a cache miss for each use.
//
// It keeps a place for everything since the oldest that is left, so each needs a time-out.
type numbered[T comparable] struct {
	places fifo.Queue[T] // The zero T has been removed.
	first  uint64        // The number of the first place.
	count  int
}

// next returns the number that the next thing will get.
func (n *numbered[T]) next() uint64 { return n.first + uint64(n.places.Len()) }

func (n *numbered[T]) add(thing T) {
	n.places.Push(thing)
	n.count++
}

// get returns the zero T for a number that is not in use.
func (n *numbered[T]) get(number uint64) (thing T) {
	if number >= n.first && number < n.next() {
		thing = *n.places.At(int(number - n.first))
	}
	return thing
}

// remove is for a number that is in use.
func (n *numbered[T]) remove(number uint64) {
	var none T
	*n.places.At(int(number - n.first)) = none
	n.count--
	for n.places.Len() > 0 && *n.places.At(0) == none {
		n.places.Pop()
		n.first++
	}
}
