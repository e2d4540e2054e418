package ledger

import (
	"slices"
	"unsafe"

	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// book is all that is kept in memory of one market. What every record needs comes
// first, so that a replica which does not decide need not prefetch the rest.
type book struct {
	name   marketName
	length uint8 // Of the id.
	// inState is set while the index's checkpoints list the market as resident.
	inState bool
	// owesRow is set from a creation that followed other records, or a reversal that made the market resident again, until the next checkpoint.
	owesRow bool
	// doubtful is set if its first record may be a stray, until the index has been asked for earlier ones.
	doubtful bool
	used     bool // It has been looked up since it joined the eviction queue.
	// draft is the number of the draft to which drafted belongs.
	draft uint32

	applied market
	// firstLayers backs keys.layers until that outgrows it, which few markets do. It
	// saves each bet a cache miss that could not overlap with the book's own.
	firstLayers [2]layer
	keys        keyFilter

	// drafted is the market as the records in flight leave it, if it belongs to the present draft.
	drafted market

	totals totals
	// queuedBytes is what it adds to the size of the eviction queue, or zero if it is not in it.
	queuedBytes uint32
	// searches counts those that a complete filter might have saved. See dueRefill.
	searches uint32
}

// A book of more than 512 bytes would have a header before it, and so straddle more cache lines. The collector would
// also mark it by itself, and not with its neighbours, and books are most of its work. This fails to compile for one.
const _ = 512 - unsafe.Sizeof(book{})

// What a bet needs of a book.
const (
	followerBookBytes = unsafe.Offsetof(book{}.keys) + unsafe.Offsetof(keyFilter{}.missingKeys)
	ownerBookBytes    = unsafe.Offsetof(book{}.drafted) + unsafe.Offsetof(market{}.entry)
)

func (b *book) id() []byte { return b.name[:b.length] }

// missing returns the entries that may hold keys which the market's filter lacks.
func (b *book) missing() Span {
	if b.doubtful {
		return Span{0, b.keys.missingUpTo}
	}
	return Span{b.applied.first, b.keys.missingUpTo}
}

// complete reports whether the book sums up all of its market's records.
func (b *book) complete() bool { return !b.applied.partial() && !b.doubtful }

// suspects returns the applied entries after a given one that may be linked under a tag.
func (b *book) suspects(tag Tag, after uint64) Span {
	return b.keys.where(tag, after).extend(b.missing()).Intersect(Span{after + 1, b.applied.entry})
}

// books holds the markets that are in memory: every resident one, and a cache of the rest.
//
// A market that is not resident is evicted only after the index has saved it. So if a
// market has no book, the index has all that there is to know about it.
type books struct {
	table keyed.Table[book]
	last  *book // The complete one that was looked up last, or nil. Each step of a decision asks for the same.

	// The eviction queue is a FIFO with a second chance for books that were used.
	queue       []*book
	queuedBytes int

	// unqueued holds those that left the queue only because they had records in flight, which may yet be dropped.
	unqueued []*book

	// saving holds the books that join the queue when the index has saved entry savingUpTo.
	saving     []*book
	savingUpTo uint64

	// evictedUpTo is the newest entry that holds a record of any evicted market.
	evictedUpTo uint64
}

func (bs *books) find(hash uint64, id string) *book {
	return bs.table.Find(hash, func(b *book) bool { return string(b.id()) == id })
}

// add gives a market that has no book one whose filter is empty.
func (bs *books) add(hash uint64, id string, m market) *book {
	b := &book{applied: m, keys: keyFilter{missingKeys: m.position, missingUpTo: m.entry}}
	b.keys.layers = b.firstLayers[:0]
	b.length = uint8(copy(b.name[:], id))
	bs.table.Add(hash, b)
	return b
}

// size returns about how much memory the book takes, with its places in the table and the queue.
func (b *book) size() int {
	const places = 24
	return int(unsafe.Sizeof(*b)) + places + cap(b.keys.layers)*int(unsafe.Sizeof(layer{})) + b.keys.size()
}

// enqueue makes a book a candidate for eviction. One that is in the queue already is
// measured again: an owner queues a market before its creation, when its filter is empty.
func (bs *books) enqueue(b *book) {
	if b.applied.resident() {
		return
	}
	if b.queuedBytes == 0 {
		bs.queue = append(bs.queue, b)
		b.used = false
	}
	size := b.size()
	bs.queuedBytes += size - int(b.queuedBytes)
	b.queuedBytes = uint32(size)
}

// enqueueSaved is called once the index has saved the last checkpoint.
func (bs *books) enqueueSaved() {
	for _, b := range bs.saving {
		bs.enqueue(b)
	}
	bs.saving = nil
}

func (bs *books) dequeue() *book {
	b := bs.queue[0]
	bs.queue[0] = nil
	bs.queue = bs.queue[1:]
	bs.queuedBytes -= int(b.queuedBytes)
	b.queuedBytes = 0
	return b
}

// evict shrinks the cache to its bound.
func (l *Ledger) evict() {
	bs := &l.books
	if len(bs.saving) == 0 && bs.queuedBytes <= l.tuning.CacheBytes {
		return
	}
	saved := l.index.Saved()
	if saved >= bs.savingUpTo {
		bs.enqueueSaved()
	}
	for bs.queuedBytes > l.tuning.CacheBytes {
		switch b := bs.dequeue(); {
		case b.applied.resident() || b.applied.entry > saved:
			// It is needed. A checkpoint will queue it again.
		case l.inFlight(b):
			bs.unqueue(b, l.inFlight)
		case b.used:
			bs.enqueue(b)
		default:
			bs.table.Remove(l.hasher.hashBook(b), b)
			bs.last = nil
			l.filters.refund(b.keys.size())
			bs.evictedUpTo = max(bs.evictedUpTo, b.applied.entry)
		}
	}
}

// unqueue keeps a book for DropDraft. Those whose records have been applied meanwhile are left to a checkpoint.
func (bs *books) unqueue(b *book, inFlight func(*book) bool) {
	if len(bs.unqueued) == cap(bs.unqueued) {
		bs.unqueued = slices.DeleteFunc(bs.unqueued, func(b *book) bool { return !inFlight(b) })
		bs.unqueued = slices.Grow(bs.unqueued, len(bs.unqueued))
	}
	bs.unqueued = append(bs.unqueued, b)
}

// cache adds a book for a market as the index has it. Room is made first, so the new
// book stays at least until the next call of the ledger.
func (l *Ledger) cache(hash uint64, id string, m market) *book {
	l.evict()
	b := l.books.add(hash, id, m)
	l.books.enqueue(b)
	return b
}

// book returns a market's book, or nil if it would take the disk to make it
// complete. A market that is known to have no records gets an empty one.
func (l *Ledger) book(hash uint64, id string) *book {
	b := l.books.find(hash, id)
	if b != nil && b.doubtful {
		b.doubtful = l.index.MayHaveRow(hash) // Another market's search may have cached the pages that tell.
	}
	switch {
	case b != nil && b.complete():
		if !b.used { // A store would dirty the cache line for every bet.
			b.used = true
		}
		l.books.last = b
		return b
	case b == nil && !l.index.MayHaveRow(hash):
		return l.cache(hash, id, market{})
	}
	return nil
}

// bookOf is book for a caller that lacks the hash.
func (l *Ledger) bookOf(id string) *book {
	if b := l.books.last; b != nil && string(b.id()) == id {
		return b
	}
	return l.book(l.hasher.hashMarket(id), id)
}
