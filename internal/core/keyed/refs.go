package keyed

import (
	"math/bits"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
)

// Ref says where an item is, as a pointer would, but the garbage collector does not follow it. Zero is no item.
type Ref uint32

// Refs is a hash table of hundreds of millions of Refs. Nothing leaves it. The zero value is empty.
//
// It uses extendible hashing. The high bits of a hash choose a part, through a directory that stays in the
// processor's cache. A part that fills up is split in two, so no Add moves more than one part's cells.
type Refs struct {
	directory []*refPart // Its length is 1<<depth.
	depth     uint32
}

// refPart uses linear probing, and is at most three quarters full. It takes exactly 32 KiB.
type refPart struct {
	cells [partCells]refCell
	used  uint32
	depth uint32 // Its hashes all begin with the same so many bits.
}

type refCell struct {
	hash uint32
	ref  Ref
}

const (
	partCells = 4095
	// homeBits are the low bits of a hash, which choose a cell.
	homeBits = 12
)

// part returns nil if the table is empty. A caller that tests for that is spared the compiler's own test, which reads the part's first cache line.
func (t *Refs) part(hash uint32) *refPart {
	if t.directory == nil {
		return nil
	}
	return t.directory[uint64(hash)>>(32-t.depth)]
}

func homeOf(hash uint32) uint32 { return min(hash%(1<<homeBits), partCells-1) }

func nextCell(i uint32) uint32 {
	if i == partCells-1 {
		return 0
	}
	return i + 1
}

// Find returns a Ref under hash for which is returns true, or zero.
func (t *Refs) Find(hash uint32, is func(Ref) bool) Ref {
	p := t.part(hash)
	if p == nil {
		return 0
	}
	for i := homeOf(hash); p.cells[i].ref != 0; i = nextCell(i) {
		if c := p.cells[i]; c.hash == hash && is(c.ref) {
			return c.ref
		}
	}
	return 0
}

// Guess returns the first Ref under hash, or zero. It is only likely to be what Find will return.
func (t *Refs) Guess(hash uint32) Ref { return t.Find(hash, func(Ref) bool { return true }) }

// Prefetch asks for the cache line at which a search for hash begins.
func (t *Refs) Prefetch(p *Prefetcher, hash uint32) {
	if in := t.part(hash); in != nil {
		AddFirst(p, &in.cells[homeOf(hash)], 1)
	}
}

// Add puts ref under hash, beside any that are there.
func (t *Refs) Add(hash uint32, ref Ref) {
	if t.directory == nil {
		t.directory = []*refPart{new(refPart)}
	}
	for 4*t.part(hash).used >= 3*partCells {
		t.split(hash)
	}
	t.part(hash).place(refCell{hash, ref})
}

func (p *refPart) place(c refCell) {
	i := homeOf(c.hash)
	for p.cells[i].ref != 0 {
		i = nextCell(i)
	}
	p.cells[i] = c
	p.used++
}

// split divides the part of a hash by one more bit.
func (t *Refs) split(hash uint32) {
	low := t.part(hash)
	invariant.Check(low.depth < 32-homeBits, "thousands of hashes begin alike")
	if low.depth == t.depth {
		doubled := make([]*refPart, 2*len(t.directory))
		for i := range doubled {
			doubled[i] = t.directory[i/2]
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	old := low.cells
	*low = refPart{depth: low.depth + 1}
	halves := [2]*refPart{low, {depth: low.depth}}
	for _, c := range &old {
		if c.ref != 0 {
			halves[bits.RotateLeft32(c.hash, int(low.depth))&1].place(c)
		}
	}
	width := uint32(1) << (t.depth - low.depth) // How many places in the directory each half has.
	first := (hash>>(32-low.depth) | 1) * width
	for i := range width {
		t.directory[first+i] = halves[1]
	}
}
