package shard

// fifo is a queue in a ring that grows as needed. Its users bound it.
type fifo[T any] struct {
	ring        []T // Its length is zero or a power of two.
	head, count int
}

// idleRing is the largest ring that an empty queue keeps.
const idleRing = 8 << 10

func (q *fifo[T]) len() int { return q.count }

// at returns the i'th item from the front. The pointer is good until the next push or pop.
func (q *fifo[T]) at(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

func (q *fifo[T]) push(item T) {
	if q.count == len(q.ring) {
		grown := make([]T, max(8, 2*q.count))
		copy(grown[copy(grown, q.ring[q.head:]):], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	*q.at(q.count) = item
	q.count++
}

func (q *fifo[T]) pop() T {
	var item T
	item, *q.at(0) = *q.at(0), item
	q.head = (q.head + 1) & (len(q.ring) - 1)
	if q.count--; q.count == 0 && len(q.ring) > idleRing {
		*q = fifo[T]{}
	}
	return item
}

// popBack removes the newest item.
func (q *fifo[T]) popBack() T {
	var item T
	q.count--
	item, *q.at(q.count) = *q.at(q.count), item
	return item
}
