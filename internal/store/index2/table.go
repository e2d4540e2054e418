package index

import (
	"iter"

	"github.com/kestrel-odds/homeward/internal/ledger"
)

// table holds the items since the last checkpoint. It is a chained hash table
// with no pointers, and it never rehashes. Its buckets are in the order of their
// tags, so it is all but sorted already.
type table struct {
	buckets []bucket
	nodes   []node
}

// There is a bucket for each item of a usual checkpoint.
const bucketBits = 16

type bucket struct {
	first uint32 // A node's index plus one, or zero.
	// hints has one bit set for each item, picked by its tag. Most lookups are
	// for absent tags, and end here without visiting a node.
	hints uint32
}

type node struct {
	item
	next uint32
}

func newTable() *table { return &table{buckets: make([]bucket, 1<<bucketBits)} }

func (t tag) bucket() uint64 { return uint64(t) >> (hashBits - bucketBits) }
func (t tag) hint() uint32   { return 1 << (t % 32) }

func (tb *table) add(it item) {
	b := &tb.buckets[it.tag().bucket()]
	tb.nodes = append(tb.nodes, node{item: it, next: b.first})
	b.first = uint32(len(tb.nodes))
	b.hints |= it.tag().hint()
}

func (tb *table) lookup(t tag, links []ledger.Link) []ledger.Link {
	b := tb.buckets[t.bucket()]
	if b.hints&t.hint() == 0 {
		return links
	}
	for i := b.first; i != 0; i = tb.nodes[i-1].next {
		if it := tb.nodes[i-1].item; it.tag() == t {
			links = append(links, it.link())
		}
	}
	return links
}

// sorted yields the items in the order of their tags. It changes nothing, so
// lookups can go on meanwhile.
func (tb *table) sorted() iter.Seq[item] {
	return func(yield func(item) bool) {
		var chain []item
		for _, b := range tb.buckets {
			chain = chain[:0]
			for i := b.first; i != 0; i = tb.nodes[i-1].next {
				chain = insertSorted(chain, tb.nodes[i-1].item)
			}
			for _, it := range chain {
				if !yield(it) {
					return
				}
			}
		}
	}
}

// insertSorted suits chains, which have an item or two.
func insertSorted(items []item, it item) []item {
	items = append(items, it)
	for i := len(items) - 1; i > 0 && items[i-1].tag() > it.tag(); i-- {
		items[i-1], items[i] = items[i], items[i-1]
	}
	return items
}

func (tb *table) reset() {
	clear(tb.buckets)
	tb.nodes = tb.nodes[:0]
}
