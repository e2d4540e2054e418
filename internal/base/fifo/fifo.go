// Package fifo is a first-in, first-out queue.
package fifo

// Queue grows as needed. The zero value is empty. Its users bound it.
//
// It keeps its items in blocks, and never moves them. A queue is longest when its node has least time
// to spare, and a ring that doubled would then stop the node to allocate and copy tens of megabytes.
type Queue[T any] struct {
	ring  []*block[T] // Its length is zero or a power of two. Only the blocks that hold an item are in it.
	spare []*block[T] // The last to be emptied is the first to be used again, while the processor has it cached.
	head  int         // The place of the oldest item, counting through the ring's blocks.
	count int
}

type block[T any] [blockSize]T

const (
	blockSize = 16
	maxSpare  = 512 // Blocks.
)

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.count }

// locate returns where the ring has the block of the i'th item, and the item's place in that block.
func (q *Queue[T]) locate(i int) (b **block[T], place uint) {
	at := uint(q.head + i)
	return &q.ring[at/blockSize&uint(len(q.ring)-1)], at % blockSize
}

// At returns the i'th item from the front. The pointer is good until that item is removed.
func (q *Queue[T]) At(i int) *T {
	b, place := q.locate(i)
	return &(*b)[place]
}

// Push adds an item at the back.
func (q *Queue[T]) Push(item T) {
	if q.head%blockSize+q.count == len(q.ring)*blockSize {
		q.grow()
	}
	b, place := q.locate(q.count)
	if *b == nil {
		*b = q.emptyBlock()
	}
	(*b)[place] = item
	q.count++
}

func (q *Queue[T]) grow() {
	grown, first := make([]*block[T], max(1, 2*len(q.ring))), q.head/blockSize
	copy(grown[copy(grown, q.ring[first:]):], q.ring[:first])
	q.ring, q.head = grown, q.head%blockSize
}

func (q *Queue[T]) emptyBlock() (b *block[T]) {
	last := len(q.spare) - 1
	if last < 0 {
		return new(block[T])
	}
	b, q.spare[last] = q.spare[last], nil
	q.spare = q.spare[:last]
	return b
}

// Pop removes the oldest item.
func (q *Queue[T]) Pop() (item T) {
	b, place := q.locate(0)
	item = (*b)[place]
	clear((*b)[place : place+1])
	q.head = (q.head + 1) & (len(q.ring)*blockSize - 1)
	if q.count--; q.count == 0 || place == blockSize-1 {
		q.release(b)
	}
	return item
}

// PopBack removes the newest item.
func (q *Queue[T]) PopBack() (item T) {
	b, place := q.locate(q.count - 1)
	item = (*b)[place]
	clear((*b)[place : place+1])
	if q.count--; q.count == 0 || place == 0 {
		q.release(b)
	}
	return item
}

func (q *Queue[T]) release(b **block[T]) {
	if len(q.spare) < maxSpare {
		q.spare = append(q.spare, *b)
	}
	*b = nil
}
