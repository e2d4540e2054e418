package ledger

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// ErrMending is wrapped by the error of a read of the log or the index that met damage
// which is being mended. The same read will succeed later. If a job ends
// with it, the ledger is unharmed and may still be used.
var ErrMending = errors.New("a damaged part of the disk is being mended")

// ErrBadIndex is wrapped by the error for an index whose checksums are good, and whose contents
// cannot be right. No part of it is known to be sound, so all of it must be made again from the log.
var ErrBadIndex = errors.New("the index is inconsistent, and will be rebuilt from the log")

// Batches reads back the applied entries of a shard's log. The bytes that it
// returns must never change afterwards.
type Batches interface {
	// Cached returns an entry's epoch and batch if they are in memory. It is called
	// on the ledger's goroutine.
	Cached(entry uint64) (epoch topology.Epoch, batch []byte, ok bool)
	// Read reads them from the disk, on any goroutine. An applied entry is always synced.
	Read(entry uint64) (topology.Epoch, []byte, error)
}

// Picker is a Batches that can read one record for less than its batch costs.
type Picker interface {
	// Pick is Read, but the batch may lack any record except the one with an encoded key.
	Pick(entry uint64, key []byte) (topology.Epoch, []byte, error)
}

// Index stores what a ledger does not keep in memory: where each record is in the
// log, and the markets that are not live. It also saves the ledger from
// replaying the whole log after a restart. It serves one Ledger.
//
// The ledger checks every link against the record itself, so an extra link only
// costs a read of the log. A missing link would let a bet be placed twice, so an
// index that is in any doubt must return an error.
//
// The methods listed here are called on the ledger's goroutine. Apart from Restore and States,
// they must not touch the disk or wait for background work.
type Index interface {
	IndexReader

	// Restore returns the last checkpoint. It is called once, before anything else.
	Restore() (Restored, error)

	// States lends the state of every checkpoint up to that one, oldest first, until use returns. It is called once,
	// after Restore. The index may replace any that are consecutive with their [FoldStates].
	States(use func([]State) error) error

	// Add files a link under a tag, beside any that are there.
	Add(tag Tag, link Link)

	// Publish makes the links added so far visible to Links.
	Publish()

	// Recent appends the links under tag that are in memory. Those include all that
	// point to entries after since.
	Recent(tag Tag, links []Link) (_ []Link, since uint64)

	// MayHaveRow returns false only if no saved checkpoint has a row with this hash.
	MayHaveRow(hash uint64) bool

	// Due reports whether to checkpoint now, given the work done since the last
	// checkpoint. The unit is the work of applying one record. It is false until the last
	// checkpoint has been saved, unless the index has failed.
	Due(work int) bool

	// Full reports whether that much work is all that the index should hold in
	// memory, and a checkpoint is not yet possible.
	Full(work int) bool

	// Checkpoint starts to save c and the links added so far, all or nothing. It is
	// called only when it is due. After a crash the index is as it was at some checkpoint.
	Checkpoint(c Checkpoint) error
}

// IndexReader is the part of an Index that any goroutine may call, at any time.
// All but Saved and Horizon may read the disk. A visitor returns false to stop early, and must
// not keep the bytes that it is given.
type IndexReader interface {
	// Saved returns the entry of the newest checkpoint that Tags and Rows can see.
	Saved() uint64

	// Horizon returns nil if no part of the index is thin. The pointer changes whenever that part does. The
	// other methods show only what a [Thinning] has kept of it.
	Horizon() *Horizon

	// Links visits the published links under tag that point into a span, oldest first. Unless
	// the visitor stops it, it has visited them all or returns an error.
	Links(tag Tag, within Span, visit func(Link) bool) error

	// Tags visits the tags of the saved links that point into a span and belong to
	// some markets, and may visit other tags of those markets too. markets holds
	// values of Tag.Market, in increasing order.
	Tags(markets []Tag, within Span, visit func(Tag) bool) error

	// Rows visits the values that were saved under one id, newest first. They are those of all the
	// checkpoints up to some moment, but it may leave out checkpoints that cover no entry of the span.
	Rows(hash uint64, id string, within Span, visit func(value []byte) bool) error
}

// Tag is what an index knows of a key: 24 bits of its book's hash, and then 40
// bits of its own. Sorting by tag puts each market's keys together.
type Tag uint64

const (
	tagKeyBits = 40
	tagKeyMask = 1<<tagKeyBits - 1

	// lastingTags is where the tags begin that a thin index keeps for ever. One market in 256 has its tags there too.
	lastingTags Tag = 0xff << 56
)

// Market returns the smallest tag that a key of the same market could have.
func (t Tag) Market() Tag { return t &^ tagKeyMask }

// KeyHash returns the key's part of the tag, moved to the high bits.
func (t Tag) KeyHash() uint64 { return uint64(t) << (64 - tagKeyBits) }

// Link points into a shard's log.
type Link struct {
	Entry uint64 // The entry that holds the record.
	// Previous is the entry that holds the market's record before it. Following it
	// saves the index a second link for each position. It is zero if there is no such
	// record, or if the market was not in memory when this one was applied.
	Previous uint64
	// Offset is where a search of the entry's batch may begin: the record is there or later. Zero is always right, so an index need not keep it.
	Offset uint32
}

// Span is a range of entries, with both ends included. The zero value is empty.
type Span struct{ First, Last uint64 }

// Empty reports whether the span has no entry. Entries count from 1.
func (s Span) Empty() bool { return s.Last == 0 || s.First > s.Last }

// Contains reports whether entry is in the span.
func (s Span) Contains(entry uint64) bool { return s.First <= entry && entry <= s.Last }

// Intersect returns the entries that are in both spans.
func (s Span) Intersect(t Span) Span { return Span{max(s.First, t.First), min(s.Last, t.Last)} }

// extend returns the smallest span that contains both.
func (s Span) extend(t Span) Span {
	if s.Empty() {
		return t
	} else if t.Empty() {
		return s
	}
	return Span{min(s.First, t.First), max(s.Last, t.Last)}
}

// Checkpoint is what has changed in a ledger since its last checkpoint.
type Checkpoint struct {
	Applied uint64
	Epoch   topology.Epoch // Of that entry.
	State   []byte         // The resident markets and the funds, which a restart loads. It is overwritten once it has been saved.
	Rows    []Row          // The other markets, which are loaded on demand. They are in no order.
}

// Row is the saved form of a market that is closed or was never created.
// The index may replace two consecutive values of one id with their [FoldRow].
type Row struct {
	Hash  uint64
	ID    string
	Value []byte
}

// Restored is an index's last checkpoint, and the settings for its ledger.
type Restored struct {
	// Salt goes into every hash, so that a client cannot choose request ids that
	// collide. It is a secret, drawn when the index is first made.
	Salt    uint64
	Applied uint64
	Tuning  Tuning
}

// Tuning trades a ledger's memory against its reads. It changes no answer.
type Tuning struct {
	// CacheBytes bounds the markets that stay in memory although they are not live
	// and the index has saved them.
	CacheBytes int
	// TotalsRoom bounds the accounts' totals on capped markets. Nil means that none stays in memory.
	TotalsRoom Room
	// RecountAbove is how many records a capped market may have, and not be worth a Recount.
	RecountAbove int
	// FilterRoom bounds the markets' filters, beyond a first layer for each. Nil means no bound.
	FilterRoom Room
	// KeysPerBlock is how many keys share 64 bytes of a market's filter. It must be positive.
	KeysPerBlock int
	// IgnoredHashBits are cleared in tags and in markets' hashes. Tests set them to cause collisions.
	IgnoredHashBits uint64
}
