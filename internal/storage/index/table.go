package index

import "github.com/kestrel-odds/homeward/internal/core/ledger"

// table holds the items since the last checkpoint. It is a chained hash table
// with no pointers, and it never rehashes. Its buckets are in the order of their
// tags, which makes it cheap to sort.
//
// Items join their chains only when a lookup needs them. That overlaps the waits
// for their buckets, and a replica that only applies never waits at all.
type table struct {
	items   []item
	buckets []bucket
	next    []uint32 // For each item that is chained: the next one's index plus one, or zero.
}

// There is a bucket for each item of a usual checkpoint.
const bucketBits = 16

type bucket struct {
	first uint32 // An item's index plus one, or zero.
	// hints has one bit set for each item, picked by its tag. Most lookups are
	// for absent tags, and end here without visiting an item.
	hints uint32
}

func newTable() *table { return &table{buckets: make([]bucket, 1<<bucketBits)} }

func (t tag) bucket() uint64 { return uint64(t) >> (hashBits - bucketBits) }
func (t tag) hint() uint32   { return 1 << (t % 32) }

func (tb *table) add(it item) { tb.items = append(tb.items, it) }

// chain puts the items that were added since it last ran into their buckets.
func (tb *table) chain() {
	for _, it := range tb.items[len(tb.next):] {
		b := &tb.buckets[it.tag().bucket()]
		tb.next = append(tb.next, b.first)
		b.first = uint32(len(tb.next))
		b.hints |= it.tag().hint()
	}
}

func (tb *table) warm(hashes []uint64) (sum byte) {
	for _, hash := range hashes {
		sum += byte(tb.buckets[tagOf(hash).bucket()].hints)
	}
	return sum
}

func (tb *table) lookup(t tag, links []ledger.Link) []ledger.Link {
	tb.chain()
	b := tb.buckets[t.bucket()]
	if b.hints&t.hint() == 0 {
		return links
	}
	for i := b.first; i != 0; i = tb.next[i-1] {
		if it := tb.items[i-1]; it.tag() == t {
			links = append(links, it.link())
		}
	}
	return links
}

// sorted returns the items in the order of their tags. It reads only what lookups
// leave alone, so they can go on meanwhile. It deals the items into their buckets
// afresh, because following the chains would wait for memory at every step.
func (tb *table) sorted() []item {
	starts := make([]uint32, len(tb.buckets)+1)
	for i := range tb.items {
		starts[tb.items[i].tag().bucket()+1]++
	}
	for b := range tb.buckets {
		starts[b+1] += starts[b]
	}
	items := make([]item, len(tb.items))
	for i := range tb.items {
		next := &starts[tb.items[i].tag().bucket()]
		items[*next] = tb.items[i]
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
	tb.items, tb.next = tb.items[:0], tb.next[:0]
}
