package index

import (
	"math/bits"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// table holds the links of one checkpoint in memory. It is a chained hash table
// with no pointers, and it never rehashes.
//
// Adding a link only appends it, and needs no lock. Links join their chains when
// they are published, many at a time, so that the cache misses overlap. publish and
// lookup need the shard's lock, and lookup sees only what has been published.
type table struct {
	after uint64 // The links point to entries after this one.
	added []packedLink
	// offsets are theirs. They are not saved, but spare the retry of a recent bet a search of its whole entry.
	offsets []uint32

	published        []packedLink // A prefix of added.
	publishedOffsets []uint32
	buckets          []uint32 // The index plus one of a chain's first link, or zero.
	next             []uint32 // The same for the link after each published one.
}

// packedLink is a tag and a link in two words.
type packedLink struct {
	tag     ledger.Tag
	entries uint64 // Previous, above Entry minus the table's after.
}

// offsetBits is far more than the entries that fit in Tuning.MaxWork. The other 40
// bits count a thousand entries a second for 34 years.
const offsetBits = 24

func (tb *table) add(tag ledger.Tag, link ledger.Link) {
	if link.Entry>>(64-offsetBits) != 0 || (link.Entry-tb.after)>>offsetBits != 0 {
		invariant.Fail("entry %d does not fit in an index table that starts after entry %d", link.Entry, tb.after)
	}
	tb.added = append(tb.added, packedLink{tag, link.Previous<<offsetBits | (link.Entry - tb.after)})
	tb.offsets = append(tb.offsets, link.Offset)
}

func (p packedLink) unpack(after uint64) ledger.Link {
	return ledger.Link{Entry: after + p.entries%(1<<offsetBits), Previous: p.entries >> offsetBits}
}

func (tb *table) bucket(tag ledger.Tag) *uint32 {
	n, _ := bits.Mul64(tag.KeyHash(), uint64(len(tb.buckets)))
	return &tb.buckets[n]
}

func (tb *table) publish(buckets int) {
	if tb.buckets == nil && len(tb.added) > 0 {
		tb.buckets = make([]uint32, buckets)
	}
	for _, p := range tb.added[len(tb.published):] {
		first := tb.bucket(p.tag)
		tb.next = append(tb.next, *first)
		*first = uint32(len(tb.next))
	}
	tb.published, tb.publishedOffsets = tb.added, tb.offsets
}

func (tb *table) lookup(tag ledger.Tag, links []ledger.Link) []ledger.Link {
	if len(tb.published) == 0 {
		return links
	}
	for i := *tb.bucket(tag); i != 0; i = tb.next[i-1] {
		if p := tb.published[i-1]; p.tag == tag {
			link := p.unpack(tb.after)
			link.Offset = tb.publishedOffsets[i-1]
			links = append(links, link)
		}
	}
	return links
}

// reset empties the table, and keeps its memory.
func (tb *table) reset(after uint64) {
	if len(tb.published) > 0 {
		clear(tb.buckets)
	}
	tb.after, tb.added, tb.published, tb.next = after, tb.added[:0], nil, tb.next[:0]
	tb.offsets, tb.publishedOffsets = tb.offsets[:0], nil
}

// sorter sorts links by tag. It is a radix sort, and reuses its memory.
type sorter struct{ from, to []packedLink }

// sortedBits covers the market and 16 bits of the key. Few links agree on all of those,
// so an insertion sort finishes the job sooner than three more passes would.
const sortedBits = 40

// sort leaves links as they are. Its result is good until the next call.
func (s *sorter) sort(links []packedLink) []packedLink {
	s.from, s.to = append(s.from[:0], links...), append(s.to[:0], links...)
	for shift := 64 - sortedBits; shift < 64; shift += 8 {
		var places [256]int
		for i := range s.from {
			places[byte(s.from[i].tag>>shift)]++
		}
		sum := 0
		for digit, count := range places {
			places[digit], sum = sum, sum+count
		}
		for _, p := range s.from {
			place := &places[byte(p.tag>>shift)]
			s.to[*place] = p
			*place++
		}
		s.from, s.to = s.to, s.from
	}
	for i := range s.from {
		for j := i; j > 0 && s.from[j-1].tag > s.from[j].tag; j-- {
			s.from[j-1], s.from[j] = s.from[j], s.from[j-1]
		}
	}
	return s.from
}
