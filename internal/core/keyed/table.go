package keyed

import "iter"

// Table is a hash table of pointers, for items that leave in any order. It uses
// linear probing, and grows and shrinks with its contents. The zero value is empty.
type Table[T any] struct {
	cells []cell[T] // Its length is zero or a power of two, and at most half are in use.
	// old has the items that have yet to move, since a large table was resized. Each change moves a few, so none takes long.
	old   []cell[T]
	moved int // Its cells before this one are empty.
	used  int
}

type cell[T any] struct {
	hash uint64
	item *T // Nil in an empty cell.
}

const (
	smallestTable = 8
	// A table up to movedAtOnce cells is resized in one step. movedPerChange empties a larger one before its next resize is due.
	movedAtOnce, movedPerChange = 8 << 10, 64
)

// Len returns the number of items.
func (t *Table[T]) Len() int { return t.used }

func (t *Table[T]) wrap(i uint64) uint64 { return i & uint64(len(t.cells)-1) }

// Find returns an item under hash for which is returns true, or nil.
func (t *Table[T]) Find(hash uint64, is func(*T) bool) *T {
	if t.used == 0 {
		return nil
	}
	for i := t.wrap(hash); t.cells[i].item != nil; i = t.wrap(i + 1) {
		if c := &t.cells[i]; c.hash == hash && is(c.item) {
			return c.item
		}
	}
	if t.old != nil {
		return (&Table[T]{cells: t.old, used: t.used}).Find(hash, is)
	}
	return nil
}

// Add puts an item under hash, beside any that are there.
func (t *Table[T]) Add(hash uint64, item *T) {
	if t.used++; 2*t.used > len(t.cells) {
		t.resize(max(smallestTable, 2*len(t.cells)))
	}
	t.place(cell[T]{hash, item})
	t.move(movedPerChange)
}

func (t *Table[T]) place(c cell[T]) {
	i := t.wrap(c.hash)
	for t.cells[i].item != nil {
		i = t.wrap(i + 1)
	}
	t.cells[i] = c
}

func (t *Table[T]) resize(size int) {
	t.move(len(t.old))
	t.cells, t.old, t.moved = make([]cell[T], size), t.cells, 0
	if len(t.old) <= movedAtOnce {
		t.move(len(t.old))
	}
}

// move empties the next few of the old cells.
func (t *Table[T]) move(cells int) {
	for end := min(t.moved+cells, len(t.old)); t.moved < end; t.moved++ {
		t.moveRun(uint64(t.moved))
	}
	if t.moved == len(t.old) {
		t.old, t.moved = nil, 0
	}
}

// moveRun empties the old cells from where a search for hash begins up to where it ends. No other item is found by way of those.
func (t *Table[T]) moveRun(hash uint64) {
	for mask := uint64(len(t.old) - 1); t.old[hash&mask].item != nil; hash++ {
		t.place(t.old[hash&mask])
		t.old[hash&mask] = cell[T]{}
	}
}

// Remove takes out an item, which must have been added under hash.
func (t *Table[T]) Remove(hash uint64, item *T) {
	if t.old != nil {
		t.moveRun(hash)
		t.move(movedPerChange)
	}
	i := t.wrap(hash)
	for t.cells[i].item != item {
		i = t.wrap(i + 1)
	}
	t.cells[i] = cell[T]{}
	// Find stops at the first empty cell, so the items after the gap are placed again.
	for i = t.wrap(i + 1); t.cells[i].item != nil; i = t.wrap(i + 1) {
		c := t.cells[i]
		t.cells[i] = cell[T]{}
		t.place(c)
	}
	if t.used--; 8*t.used < len(t.cells) && len(t.cells) > smallestTable {
		t.resize(len(t.cells) / 2)
	}
}

// All yields the items, in an order that depends only on their hashes and on the
// calls made so far. The table must not change meanwhile.
func (t *Table[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, cells := range [...][]cell[T]{t.cells, t.old} {
			for _, c := range cells {
				if c.item != nil && !yield(c.item) {
					return
				}
			}
		}
	}
}

// Prefetch asks for the first cell for each hash.
func (t *Table[T]) Prefetch(p *Prefetcher, hashes []uint64) {
	for _, cells := range [...][]cell[T]{t.cells, t.old} {
		for i := 0; len(cells) > 0 && i < len(hashes); i++ {
			AddFirst(p, &cells[hashes[i]&uint64(len(cells)-1)], 1)
		}
	}
}

// Guess stores in items the first item under each hash, or nil if there is none.
// Hashes may collide, so these are only likely to be what Find will return. That is
// enough for prefetching them.
func (t *Table[T]) Guess(hashes []uint64, items []*T) {
	if t.used == 0 {
		clear(items)
		return
	}
	for n, hash := range hashes {
		// Only changes move items, so a table that has stopped growing may have half of them in the old cells for ever.
		if items[n] = firstUnder(hash, t.cells); items[n] == nil && t.old != nil {
			items[n] = firstUnder(hash, t.old)
		}
	}
}

func firstUnder[T any](hash uint64, cells []cell[T]) *T {
	for i, mask := hash, uint64(len(cells)-1); ; i++ {
		if c := &cells[i&mask]; c.hash == hash || c.item == nil {
			return c.item
		}
	}
}
