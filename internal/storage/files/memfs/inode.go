package memfs

import (
	"iter"
	"math/bits"
	"slices"
	"strings"
)

// inode is a file or a directory.
type inode struct {
	isDir bool

	// A file's.
	cached, durable content
	dirty           bitset // The sectors that the next sync will write.
	truncated       bool   // Since the last sync.
	users           int    // Its name, and each open file. At zero its space is free.
	locked          bool

	// A directory's.
	names, durableNames entries
	unsynced            []change // What turns durableNames into names, in order.
}

// writeOut makes durable the file's length, and those dirty sectors that keep accepts.
func (n *inode) writeOut(keep func() bool) {
	if n.truncated {
		n.durable, n.truncated = content{}, false
	}
	n.durable.resize(n.cached.size)
	for i := range n.dirty.all() {
		if keep() {
			n.durable.set(i, n.cached.sectors[i])
		}
	}
	clear(n.dirty)
}

// pastCache returns the sectors that hold a range, as the disk has them. A kernel sends dirty ones there first.
func (n *inode) pastCache(offset int64, length int) *content {
	first, end := int(offset/SectorBytes), min(offset+int64(length), n.cached.size)
	c := &content{size: end - int64(first)*SectorBytes}
	for i := first; i < sectorsFor(end); i++ {
		if n.truncated || n.dirty.has(i) || i >= len(n.durable.sectors) {
			c.sectors = append(c.sectors, n.cached.sectors[i])
		} else {
			c.sectors = append(c.sectors, n.durable.sectors[i])
		}
	}
	return c
}

func always() bool { return true }

// entry gives an inode a name.
type entry struct {
	name string
	node *inode
}

// entries is sorted by name.
type entries []entry

func (es entries) search(name string) (int, bool) {
	return slices.BinarySearchFunc(es, name, func(e entry, name string) int { return strings.Compare(e.name, name) })
}

func (es entries) find(name string) *inode {
	if i, found := es.search(name); found {
		return es[i].node
	}
	return nil
}

// with adds or replaces an entry, or removes it if its node is nil.
func (es entries) with(e entry) entries {
	switch i, found := es.search(e.name); {
	case found && e.node == nil:
		return slices.Delete(es, i, i+1)
	case found:
		es[i] = e
	case e.node != nil:
		return slices.Insert(es, i, e)
	}
	return es
}

// change is an entry that has not been synced. The two halves of a rename have the
// same operation number, so that a power loss keeps both or neither.
type change struct {
	entry
	operation int64
}

func (n *inode) setName(name string, node *inode, operation int64) {
	n.names = n.names.with(entry{name, node})
	n.unsynced = append(n.unsynced, change{entry{name, node}, operation})
}

type bitset []uint64

func (s *bitset) add(i int) {
	for i/64 >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[i/64] |= 1 << (i % 64)
}

func (s bitset) has(i int) bool { return i/64 < len(s) && s[i/64]&(1<<(i%64)) != 0 }

func (s bitset) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(w*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
