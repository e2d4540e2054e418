package index

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// seek is one descent of a tree, for the items whose keys lie in some ranges.
type seek struct {
	run *run
	// Each range goes from one of starts to that plus width. They are in increasing
	// order, and are dropped as the seek passes them.
	starts []uint64
	width  uint64
	// visit returns false to end the seek. If it is nil, the seek reads nothing: it
	// stops at the first page that it would have to read.
	visit       func(key uint64, value []byte) bool
	stopped     bool
	oldestFirst bool
	pieces      []byte // Of a value that goes on in the next item.
}

// pageID names a page in the store's cache.
type pageID struct {
	run    *run
	number uint64
}

type leafBuffer struct {
	page    [maxPageBytes]byte
	scratch items
}

var leafBuffers = sync.Pool{New: func() any { return new(leafBuffer) }}

// filterHash is what a leaf's filter has for a key. The keys of one leaf have nearly
// the same high bits, and those would all choose the same block.
func filterHash(key uint64) uint64 { return bits.RotateLeft64(key, 32) }

func (s *seek) through(t tree) error {
	if t.first == t.end {
		return nil
	}
	s.pieces = nil
	if err := s.inner(t.end - 1); err != nil || len(s.pieces) == 0 {
		return err
	}
	return errRowCutShort
}

// passed drops the ranges that end before key, and reports whether the seek is over.
func (s *seek) passed(key uint64) bool {
	for len(s.starts) > 0 && s.starts[0]+s.width < key {
		s.starts = s.starts[1:]
	}
	return s.stopped || len(s.starts) == 0
}

func (s *seek) inner(number uint64) error {
	// Peek, unlike Get, shares the cache's lock, so a turn does not queue behind its jobs. Pages
	// then leave in the order in which they came, and a hot one is read again now and then.
	page, cached := s.run.store.pages.Peek(pageID{s.run, number})
	if !cached {
		if !s.mayRead() {
			return nil
		}
		page = make([]byte, s.run.pageSize)
		if _, err := s.run.readPage(number, page, new(items), noKeys); err != nil {
			return err
		}
		s.run.store.pages.Add(pageID{s.run, number}, page)
	}
	level, children := parsePage(page)
	for len(children) > 0 && !s.passed(children.key()) {
		child := children
		// Keys can repeat, so a child may end with the key that the next one starts with.
		if children = children.next(); len(children) > 0 && children.key() < s.starts[0] {
			continue
		}
		number, filter := uint64(binary.LittleEndian.Uint32(child.value())), keyed.Filter(child.value()[childSize:])
		var err error
		if level > 1 {
			err = s.inner(number)
		} else if len(filter) == 0 || filter.MayHold(filterHash(s.starts[0])) { // Rows are sought one at a time.
			err = s.leaf(number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// leaf visits the wanted items of a leaf. Leaves are left to the kernel to cache.
func (s *seek) leaf(number uint64) error {
	if !s.mayRead() {
		return nil
	}
	buf := leafBuffers.Get().(*leafBuffer)
	defer leafBuffers.Put(buf)
	wanted := keyRange{s.starts[0], s.starts[len(s.starts)-1] + s.width}
	items, err := s.run.readPage(number, buf.page[:s.run.pageSize], &buf.scratch, wanted)
	for ; len(items) > 0 && !s.passed(items.key()); items = items.next() {
		switch value := items.value(); {
		case items.key() < s.starts[0]:
		case s.run.continues(value):
			s.pieces = append(s.pieces, value...)
		default:
			s.stopped = !s.visit(items.key(), joined(s.pieces, value))
			s.pieces = nil
		}
	}
	return err
}

// mayRead stops a seek that may not.
func (s *seek) mayRead() bool {
	s.stopped = s.visit == nil
	return !s.stopped
}
