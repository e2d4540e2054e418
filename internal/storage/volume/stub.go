package volume

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Stub is what a disk keeps of a volume that it has left to a store. It is all that a node needs of that volume to
// start, to be rebuilt and to take new bets, so none of those waits for a store. It names no store and no file:
// whichever file leads by its hashes to its End holds the rest.
type Stub struct {
	Summary
	Size   int64            // Of the volume's file.
	Epochs []shardlog.Point // The first entry of each epoch that begins in it.
	// Kept has, in order, the entries of the registry and of halts, and a log's first, where a restore may have left a note.
	Kept []shardlog.Entry
}

// stubMagic begins a stub's file. Its fields follow in order, and then the XXH3 of all that.
const stubMagic = "HOMEWARD STUB 1\n"

// Stub makes the stub of a volume whose file has some size.
func (r *Reader) Stub(size int64) (_ *Stub, err error) {
	s := &Stub{Summary: r.Summary, Size: size}
	if s.Epochs, err = r.Epochs(r.End.Point); err != nil {
		return nil, err
	}
	all, markets := r.Name().Range(), []string{schema.NotesMarket, schema.HaltsMarket(r.Shard)}
	var ranges []Range
	if all.First == 1 {
		ranges = []Range{{1, 1}}
	}
	for _, market := range markets {
		found, err := r.Find(MarketKey(market))
		if errors.Is(err, ErrNoKeys) {
			found = []Range{all}
		} else if err != nil {
			return nil, err
		}
		ranges = append(ranges, found...)
	}
	for _, some := range ranges {
		for next := some.First; next <= some.Last; {
			entries, err := r.Entries(next, some.Last+1, DefaultBlockBytes)
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				if next++; e.Index == 1 || hasRecordOf(e, markets) {
					s.Kept = append(s.Kept, e)
				}
			}
		}
	}
	slices.SortFunc(s.Kept, func(a, b shardlog.Entry) int { return cmp.Compare(a.Index, b.Index) })
	s.Kept = slices.CompactFunc(s.Kept, func(a, b shardlog.Entry) bool { return a.Index == b.Index })
	return s, nil
}

func hasRecordOf(e shardlog.Entry, markets []string) (has bool) {
	if len(e.Batch()) > 0 { // A batch that cannot be decoded is of no use to a read.
		_ = ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) { has = has || slices.Contains(markets, r.Market) })
	}
	return has
}

// Name returns the name of the stub's own file.
func (s *Stub) Name() Name { return s.Summary.Name().AsStub(true) }

// Entry returns a copy of an entry, if it is kept.
func (s *Stub) Entry(index uint64) (shardlog.Entry, bool) {
	i, ok := slices.BinarySearchFunc(s.Kept, index, func(e shardlog.Entry, index uint64) int { return cmp.Compare(e.Index, index) })
	if !ok {
		return shardlog.Entry{}, false
	}
	return shardlog.Entry{Point: s.Kept[i].Point, Data: bytes.Clone(s.Kept[i].Data)}, true
}

// Encode returns the content of the stub's file.
func (s *Stub) Encode() []byte {
	b := wire.Uint(wire.Uint(appendSummary([]byte(stubMagic), &s.Summary), s.Size), len(s.Epochs))
	for _, first := range s.Epochs {
		b = appendPoint(b, first)
	}
	b = wire.Uint(b, len(s.Kept))
	for _, e := range s.Kept {
		b = wire.Bytes(appendPoint(b, e.Point), e.Data)
	}
	return wire.Word(b, xxh3.Hash(b))
}

// DecodeStub is the inverse of Encode. The result keeps b.
func DecodeStub(b []byte) (*Stub, error) {
	end := len(b) - checksumBytes
	if end < len(stubMagic) || xxh3.Hash(b[:end]) != binary.LittleEndian.Uint64(b[end:]) {
		return nil, corrupt("its stub fails its checksum")
	}
	r := wire.NewReader(b[len(stubMagic):end])
	s := &Stub{Summary: readSummary(&r), Size: int64(r.Uint())}
	for range r.Count() {
		s.Epochs = append(s.Epochs, readPoint(&r))
	}
	for range r.Count() {
		s.Kept = append(s.Kept, shardlog.Entry{Point: readPoint(&r), Data: r.Bytes()})
	}
	if r.Close() != nil || !bytes.HasPrefix(b, []byte(stubMagic)) {
		return nil, corrupt("its stub is malformed")
	}
	return s, nil
}

// Place reads the place of an entry.
func (r *Reader) Place(index uint64) (shardlog.Place, error) {
	entries, err := r.Entries(index, index+1, 0)
	if err != nil {
		return shardlog.Place{}, err
	}
	return entries[0].Place(), nil
}

// Epochs returns the first entry of each epoch that begins in the file, no later than one of its entries.
func (r *Reader) Epochs(last shardlog.Point) ([]shardlog.Point, error) {
	return r.appendEpochs(nil, r.Prev.Point, last)
}

// appendEpochs finds, by bisection, the epochs that begin after one entry and no later than another.
func (r *Reader) appendEpochs(epochs []shardlog.Point, after, last shardlog.Point) ([]shardlog.Point, error) {
	switch {
	case after.Epoch == last.Epoch:
		return epochs, nil
	case after.Index+1 == last.Index:
		return append(epochs, last), nil
	}
	low, high, err := r.pointsAround((after.Index+last.Index)/2, after, last)
	if err == nil && low.Epoch != high.Epoch {
		err = &ReadError{Range{low.Index + 1, high.Index - 1}, corrupt("an epoch may begin in a damaged block")}
	} else if err == nil {
		epochs, err = r.appendEpochs(epochs, after, low)
	}
	if err != nil {
		return nil, err
	}
	return r.appendEpochs(epochs, high, last)
}
