package index

import "github.com/kestrel-odds/homeward/internal/ledger"

// table holds the items since the last checkpoint. It is a chained hash table
// with no pointers, and it never rehashes. Its buckets are in the order of their
// tags, which makes it cheap to sort.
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

// sorted returns the items in the order of their tags. It changes nothing, so
// lookups can go on meanwhile. It deals the items into their buckets afresh,
// because following the chains would wait for memory at every step.
func (tb *table) sorted() []item {
	starts := make([]uint32, len(tb.buckets)+1)
	for i := range tb.nodes {
		starts[tb.nodes[i].tag().bucket()+1]++
	}
	for b := range tb.buckets {
		starts[b+1] += starts[b]
	}
	items := make([]item, len(tb.nodes))
	for i := range tb.nodes {
		next := &starts[tb.nodes[i].tag().bucket()]
		items[*next] = tb.nodes[i].item
		*next++
	}
	// A bucket has an item or two, which is what an insertion sort is good at.
	for i := range items {
		for j := i; j > 0 && items[j-1].tag() > items[j].tag(); j-- {
			items[j-1], items[j] = items[j], items[j-1]
		}
	}
	return items
}

func (tb *table) reset() {
	clear(tb.buckets)
	tb.nodes = tb.nodes[:0]
}
