// Package fifo is a first-in, first-out queue.
package fifo

// Queue is a ring that grows as needed. The zero value is empty. Its users bound it.
type Queue[T any] struct {
	ring        []T // Its length is zero or a power of two.
	head, count int
}

// idleRing is the largest ring that an empty queue keeps.
const idleRing = 8 << 10

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.count }

// At returns the i'th item from the front. The pointer is good until the next Push or Pop.
func (q *Queue[T]) At(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

// Push adds an item at the back.
func (q *Queue[T]) Push(item T) {
	if q.count == len(q.ring) {
		grown := make([]T, max(8, 2*q.count))
		copy(grown[copy(grown, q.ring[q.head:]):], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	*q.At(q.count) = item
	q.count++
}

// Pop removes the oldest item.
func (q *Queue[T]) Pop() T {
	var item T
	item, *q.At(0) = *q.At(0), item
	q.head = (q.head + 1) & (len(q.ring) - 1)
	if q.count--; q.count == 0 && len(q.ring) > idleRing {
		*q = Queue[T]{}
	}
	return item
}

// PopBack removes the newest item.
func (q *Queue[T]) PopBack() T {
	var item T
	q.count--
	item, *q.At(q.count) = *q.At(q.count), item
	return item
}
