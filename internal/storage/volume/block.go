package volume

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A block holds some consecutive entries. Their bytes are dealt out into columns, so that
// like lies with like, and each column is compressed by itself:
//
//	block  = the Place before its first entry; column*
//	column = size<<1|compressed bytes
//
// Each entry puts in the column of heads its epoch less the one before, its form, and unless it is
// empty its kind. Its body goes where columns.go says. Its hash is not stored, but computed again.
// For a large entry, see slices.go.

// The forms of an entry.
const (
	emptyEntry = iota
	unchainedEntry
	chainedEntry
)

// minSavedBytes is what compressing a column must gain. Each read of the block pays some microseconds for its tables.
const minSavedBytes = 24

// Each coder is used by one caller at a time, and so starts no goroutine.
var (
	encoders = sync.Pool{New: func() any {
		e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
		invariant.Must(err)
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockBytes))
		invariant.Must(err)
		return &decoder{zstd: d}
	}}
)

// blockBuilder gathers the entries of one block.
type blockBuilder struct {
	splitter
	quick  bool // See Layout.
	prev   shardlog.Place
	epoch  topology.Epoch
	bytes  int                 // Of the entries, counting at least one for each.
	frames [columnCount][]byte // Scratch space.
}

// add takes the entry that comes after prev.
func (b *blockBuilder) add(prev shardlog.Place, e shardlog.Entry) {
	if b.bytes == 0 {
		b.prev, b.epoch = prev, prev.Epoch
	}
	b.put(heads, uint64(e.Epoch-b.epoch))
	b.epoch, b.bytes = e.Epoch, b.bytes+max(len(e.Data), 1)
	switch {
	case len(e.Data) == 0:
		b.put(heads, emptyEntry)
		return
	case !prev.Hash.Known(): // See Writer.afterSkip.
		b.put(heads, unchainedEntry)
		b.put(heads, uint64(e.Data[0]))
		b.split(e.Data[1:])
		return
	case e.Chained():
		b.put(heads, chainedEntry)
	default:
		b.put(heads, unchainedEntry)
	}
	kind, body := e.Content()
	b.put(heads, uint64(kind))
	b.split(body)
}

// finish appends the block, and begins the next.
func (b *blockBuilder) finish(block []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	if block = appendPlace(block, b.prev); len(b.cuts) > 0 && len(b.columns[verbatim]) == 0 {
		block = b.appendSliced(block, encoder)
	} else {
		block = b.appendWhole(block, encoder)
	}
	b.reset()
	b.bytes = 0
	return block
}

func (b *blockBuilder) appendWhole(block []byte, encoder *zstd.Encoder) []byte {
	for i, column := range b.columns {
		compressed := false
		if !b.quick && len(column) > 2*minSavedBytes {
			if b.frames[i] = encoder.EncodeAll(column, b.frames[i][:0]); len(b.frames[i])+minSavedBytes <= len(column) {
				column, compressed = b.frames[i], true
			}
		}
		block = appendColumn(block, column, compressed)
	}
	return block
}

func appendColumn(block, column []byte, compressed bool) []byte {
	return append(wire.Uint(block, len(column)<<1|int(wire.Flag(compressed, 1))), column...)
}

// storedColumns are those of a block, or of one of its slices, as they lie in the file.
type storedColumns [columnCount]storedColumn

type storedColumn struct {
	bytes      []byte
	compressed bool
}

func readBlock(block []byte) (prev shardlog.Place, columns storedColumns, _ error) {
	r := wire.NewReader(block)
	prev = readPlace(&r)
	for i := range columns {
		header := r.Uint()
		columns[i] = storedColumn{r.Take(header >> 1), header&1 != 0}
	}
	return prev, columns, r.Close()
}

var (
	errUnopened  = corrupt("a block cannot be decompressed, or is in the wrong place")
	errMalformed = corrupt("a block is malformed")
)

// decoder has the buffers of one read. It decodes a block only as far as it is asked to, and remembers how far that was.
// A page of a busy market is read entry by entry, and the pool mostly hands such a reader the same decoder again.
type decoder struct {
	joiner
	zstd              *zstd.Decoder
	directory, stored []byte
	plain             [columnCount][]byte
	slices            []storedColumns

	block   []byte // The last that was opened, or empty.
	prev    shardlog.Place
	entries []shardlog.Entry // Those of it that have been decoded.
	data    []byte           // Theirs.
}

// each visits the entries of a block that must hold a range, until visit returns false. Their data is good until the next call.
func (d *decoder) each(block []byte, holds Range, visit func(shardlog.Entry) bool) error {
	var err error
	if len(block) == 0 || !bytes.Equal(block, d.block) {
		d.block, d.entries, d.data = append(d.block[:0], block...), d.entries[:0], d.data[:0]
		d.prev, err = d.open(d.block)
	}
	if err != nil || d.prev.Index+1 != holds.First || holds.Last < holds.First {
		d.block = nil
		return errUnopened
	}
	for i := range holds.Last - d.prev.Index {
		if i == uint64(len(d.entries)) && !d.decodeNext() {
			d.block = nil
			return errMalformed
		}
		if !visit(d.entries[i]) {
			break
		}
	}
	return nil
}

func (d *decoder) open(block []byte) (shardlog.Place, error) {
	prev, columns, err := readBlock(block)
	if err != nil {
		return prev, err
	}
	return prev, d.unpack(&columns)
}

// unpack makes the joiner begin on some columns.
func (d *decoder) unpack(columns *storedColumns) (err error) {
	d.reset()
	for i, c := range columns {
		if c.compressed && len(c.bytes) > 0 {
			if c.bytes, err = d.zstd.DecodeAll(c.bytes, d.plain[i][:0]); err != nil {
				return err
			}
			d.plain[i] = c.bytes
		}
		d.load(i, c.bytes)
	}
	return nil
}

func (d *decoder) decodeNext() (ok bool) {
	prev, head, start := d.prev, &d.columns[heads], len(d.data)
	if n := len(d.entries); n > 0 {
		prev = d.entries[n-1].Place()
	}
	at := shardlog.Point{Index: prev.Index + 1, Epoch: prev.Epoch + topology.Epoch(head.Uint())}
	switch head.UintUpTo(chainedEntry) {
	case chainedEntry:
		d.data = shardlog.AppendLink(d.data, prev, at.Epoch, byte(head.Uint()), d.join())
	case unchainedEntry:
		d.data = append(d.data, byte(head.Uint()))
		d.data = append(d.data, d.join()...)
	}
	d.entries = append(d.entries, shardlog.Entry{Point: at, Data: d.data[start:]})
	return !d.failed() && len(d.data) <= maxBlockBytes
}
