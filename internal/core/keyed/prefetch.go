package keyed

import "unsafe"

const cacheLine = 64

// Prefetcher loads many cache lines at once. Go has no prefetch instruction, and the
// processor overlaps ordinary loads only if they are few instructions apart. So the
// addresses are collected first, and then read in one tight loop.
type Prefetcher struct {
	lines []*byte
	sum   byte // Storing it keeps the compiler from dropping the loads.
}

// Add asks for the cache line of one byte.
func (p *Prefetcher) Add(line *byte) { p.lines = append(p.lines, line) }

// AddFirst asks for the first size bytes of *item.
func AddFirst[T any](p *Prefetcher, item *T, size uintptr) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(item)), unsafe.Sizeof(*item))[:size]
	for i := 0; i < len(bytes); i += cacheLine {
		p.Add(&bytes[i])
	}
}

// AddAll asks for every cache line of *item, which may begin anywhere in one.
func AddAll[T any](p *Prefetcher, item *T) {
	AddFirst(p, item, unsafe.Sizeof(*item))
	p.Add((*byte)(unsafe.Add(unsafe.Pointer(item), unsafe.Sizeof(*item)-1)))
}

// Load loads the lines that have been asked for.
func (p *Prefetcher) Load() {
	var sum byte
	for _, line := range p.lines {
		sum += *line
	}
	clear(p.lines)
	p.lines, p.sum = p.lines[:0], sum
}
