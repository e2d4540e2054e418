package gateway

import (
	"math/bits"
	"sync"
)

// slicePool reuses slices, in size classes that are powers of two.
//
// A single sync.Pool could hand a slice of megabytes to a request that needs ten bytes.
// A client could then pin all of it by not reading, and be charged for ten.
type slicePool[T any] [32]sync.Pool

var bytePool slicePool[byte]

// get returns an empty slice with room for n, and for less than twice that.
func (p *slicePool[T]) get(n int) []T {
	class := bits.Len(uint(max(n, 1) - 1))
	if s, ok := p[class].Get().(*[]T); ok {
		return *s
	}
	return make([]T, 0, 1<<class)
}

// put takes back a slice from get or grow, or nil. It clears the slice, so that the pool
// keeps nothing else alive.
func (p *slicePool[T]) put(s []T) {
	if cap(s) == 0 {
		return
	}
	clear(s)
	empty := s[:0]
	p[bits.Len(uint(cap(s)))-1].Put(&empty)
}

// grow is slices.Grow for a slice from the pool, or nil.
func (p *slicePool[T]) grow(s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	larger := append(p.get(len(s)+n), s...)
	p.put(s)
	return larger
}
