package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is how a job finds what a thin index has no link to: see thin.go. Any failure
// on the way fails the job, so a volume that cannot be read never makes a key absent.

// Volumes is what the Batches of a ledger must also be, if its index is ever thinned. Any goroutine may call it.
type Volumes interface {
	// Locate returns, in order, the parts of a span that may hold what is sought. The rest of it does not.
	Locate(what Sought, within Span) ([]Span, error)
	// ReadSpan visits each entry of a span in order, until visit fails.
	ReadSpan(span Span, visit func(entry uint64, epoch topology.Epoch, batch []byte) error) error
}

// Sought is all of a book's records, if it has a Book. Otherwise it is the records of any kind that
// have a key's three names, and the releases of the bet, or the reversals of the payout, that has them.
type Sought struct {
	Book string
	Key  *schema.Key
}

var errNoVolumes = errors.New("the index is thin, and this log cannot be searched without it")

// thinPart is what a job has learned of the index's thin part.
type thinPart struct {
	horizon     *Horizon
	pointers    []pointer // Those with its market's hash,
	hasPointers bool      // once they have been read.
	held        map[uint64]heldEntry
}

// heldEntry was read from a volume along with the rest of its block.
type heldEntry struct {
	epoch topology.Epoch
	batch []byte
}

// steadily calls read until the index has not been thinned meanwhile. Otherwise it could look
// for a pointer before that was made, and for the link after that had gone.
func (j *job) steadily(read func() error) error {
	for {
		j.thinPart = thinPart{horizon: j.index.Horizon()}
		if err := read(); j.index.Horizon() == j.horizon {
			return err
		}
	}
}

func (j *job) loadPointers() error {
	if j.hasPointers || j.horizon == nil {
		return nil
	}
	var pointers []pointer
	var malformed error
	err := j.index.Rows(j.hash, PointerID, j.horizon.thinned(), func(value []byte) bool {
		var p pointer
		p, malformed = decodePointer(value)
		pointers = append(pointers, p)
		return malformed == nil
	})
	if err = cmp.Or(err, malformed); err != nil {
		return err
	}
	slices.SortFunc(pointers, func(a, b pointer) int { return cmp.Compare(a.First, b.First) })
	j.pointers, j.hasPointers = pointers, true
	return nil
}

// unlinked returns, in order, the parts of a span in which the book's links may have gone. An
// account has no pointers, since its links go everywhere.
func (j *job) unlinked(within Span) (parts []Span, _ error) {
	if within = within.Intersect(j.horizon.thinned()); within.Empty() {
		return nil, nil
	} else if j.account {
		return []Span{within}, nil
	}
	err := j.loadPointers()
	for _, p := range j.pointers {
		if part := p.Intersect(within); !part.Empty() {
			parts, within.First = append(parts, part), part.Last+1
		}
	}
	return parts, err
}

// locate returns, in order, the blocks of a span that may hold something to which the index has no link.
func (j *job) locate(what Sought, within Span) (blocks []Span, _ error) {
	parts, err := j.unlinked(within)
	if len(parts) == 0 || err != nil {
		return nil, err
	}
	volumes, ok := j.batches.(Volumes)
	if !ok {
		return nil, errNoVolumes
	}
	for _, part := range parts {
		some, err := volumes.Locate(what, part)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, some...)
	}
	return blocks, nil
}

// backThrough yields the parts of a span, newest first, each twice as long as the last. So
// what lies near its end is found in few volumes, however far back it goes.
func backThrough(span Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for reach, rest := uint64(64), span; !rest.Empty(); reach *= 2 {
			part := rest.Intersect(Span{rest.Last - min(rest.Last, reach) + 1, rest.Last})
			if rest.Last = part.First - 1; !yield(part) {
				return
			}
		}
	}
}

type order bool

const oldestFirst, newestFirst order = false, true

// inOrder does not choose between two iterators, which would put each caller's loop and its variables on the heap.
func inOrder[T any](list []T, o order) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i := range list {
			if o == newestFirst {
				i = len(list) - 1 - i
			}
			if !yield(i, list[i]) {
				return
			}
		}
	}
}

// droppedLinks visits the entries of a span that a key or its bet's releases may once have been linked to.
func (j *job) droppedLinks(key *schema.Key, within Span, o order, visit func(Link) bool) error {
	blocks, err := j.locate(Sought{Key: key}, within)
	for _, block := range inOrder(blocks, o) {
		if j.held == nil {
			j.held = map[uint64]heldEntry{}
		}
		var entries []uint64
		id := wire.Bytes(nil, cmp.Or(key.RequestID, key.Market))
		err := j.batches.(Volumes).ReadSpan(block, func(entry uint64, epoch topology.Epoch, batch []byte) error {
			if bytes.Contains(batch, id) {
				entries, j.held[entry] = append(entries, entry), heldEntry{epoch, batch}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, entry := range inOrder(entries, o) {
			if !visit(Link{Entry: entry}) {
				return nil
			}
		}
	}
	return err
}

// readEntry is Batches.Read, but does not go to a volume again.
func (j *job) readEntry(entry uint64) (topology.Epoch, []byte, error) {
	if e, ok := j.held[entry]; ok {
		return e.epoch, e.batch, nil
	}
	return j.batches.Read(entry)
}

// pickRecord is readEntry, for a caller that wants only the record with an encoded key.
func (j *job) pickRecord(entry uint64, key []byte) (topology.Epoch, []byte, error) {
	_, held := j.held[entry]
	if picker, ok := j.batches.(Picker); ok && !held {
		return picker.Pick(entry, key)
	}
	return j.readEntry(entry)
}

// scanBlock visits the book's records in one of the blocks that locate has returned.
func (j *job) scanBlock(block Span, visit func(entry uint64, rec *stored)) error {
	prefix, rec := wire.Bytes(nil, j.id), new(stored)
	return j.batches.(Volumes).ReadSpan(block, func(entry uint64, epoch topology.Epoch, batch []byte) error {
		return scanBatch(entry, epoch, batch, prefix, rec, func() bool {
			if j.isOfBook(&rec.Record) {
				visit(entry, rec)
			}
			return true
		})
	})
}

// isOfBook takes a record that starts with the book's id. A market and an account may have the same.
func (j *job) isOfBook(rec *schema.Record) bool {
	return rec.OnStatement() == j.account && rec.Position != 0
}

var errTooManyBlocks = errors.New("the market has too many records in volumes")

// scanUnlinked visits in order the book's records in a span whose links may have gone, unless they lie in more than so many blocks.
func (j *job) scanUnlinked(within Span, maxBlocks int, visit func(entry uint64, rec *stored)) error {
	blocks, err := j.locate(Sought{Book: j.id}, within)
	if len(blocks) > maxBlocks {
		return errTooManyBlocks
	}
	for _, block := range blocks {
		if err := j.scanBlock(block, visit); err != nil {
			return err
		}
	}
	return err
}

// droppedRows returns the pointers that may stand for a row of the market's, which its other rows do not cover.
func (j *job) droppedRows() ([]pointer, error) {
	err, covered := j.loadPointers(), Span{cmp.Or(j.stored.first, math.MaxUint64), j.stored.entry}
	return slices.DeleteFunc(slices.Clone(j.pointers), func(p pointer) bool { return !p.isRow || covered.Contains(p.Last) }), err
}

// addUpDroppedRow completes the stored market from its first records, if their row has gone.
func (j *job) addUpDroppedRow() error {
	pointers, err := j.droppedRows()
	var longest market // Another market with its hash may have a pointer that fits some of its first records.
	for _, p := range pointers {
		var m market
		var oldest uint64
		err := j.scanUnlinked(p.Span, math.MaxInt, func(entry uint64, rec *stored) {
			if m.admit(rec) {
				m.add(rec, &noHalts) // They matter only to a live market.
			}
			m.first, m.entry, oldest = cmp.Or(m.first, entry), entry, cmp.Or(oldest, rec.Position)
		})
		if err != nil {
			return err
		}
		isItsOwn := oldest == 1 && p.Span == Span{m.first, m.entry} && !m.resident()
		if isItsOwn {
			longest = longest.over(m)
		}
	}
	j.stored = j.stored.over(longest)
	return err
}
