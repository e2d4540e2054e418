package volume

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A block holds some consecutive entries. Their bytes are dealt out into columns, so that
// like lies with like, and each column is compressed by itself:
//
//	block  = the Place before its first entry; column*
//	column = size<<1|compressed bytes
//
// Each entry puts in the column of heads its epoch less the one before, its form, and unless it is
// empty its kind. Its body goes where columns.go says. Its hash is not stored, but computed again.

// The forms of an entry.
const (
	emptyEntry = iota
	unchainedEntry
	chainedEntry
)

// minCompressedBytes is the least column that could repay the header of a zstd frame.
const minCompressedBytes = 24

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
	prev    shard.Place
	epoch   topology.Epoch
	bytes   int // Of the entries, counting at least one for each.
	scratch []byte
}

// add takes the entry that comes after prev.
func (b *blockBuilder) add(prev shard.Place, e shard.Entry) {
	if b.bytes == 0 {
		b.prev, b.epoch = prev, prev.Epoch
	}
	b.put(heads, uint64(e.Epoch-b.epoch))
	b.epoch, b.bytes = e.Epoch, b.bytes+max(len(e.Data), 1)
	switch {
	case len(e.Data) == 0:
		b.put(heads, emptyEntry)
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
	block = appendPlace(block, b.prev)
	for _, column := range b.columns {
		compressed := 0
		if len(column) >= minCompressedBytes {
			if b.scratch = encoder.EncodeAll(column, b.scratch[:0]); len(b.scratch) < len(column) {
				column, compressed = b.scratch, 1
			}
		}
		block = append(wire.Uint(block, len(column)<<1|compressed), column...)
	}
	b.reset()
	b.bytes = 0
	return block
}

// decoder has the buffers of one read.
type decoder struct {
	joiner
	zstd                    *zstd.Decoder
	directory, stored, data []byte
	plain                   [columnCount][]byte
}

// each visits the entries of a block that must hold a range, until visit returns false. Their data is good until the next call.
func (d *decoder) each(block []byte, holds Range, visit func(shard.Entry) bool) error {
	prev, err := d.open(block)
	if err != nil || prev.Index+1 != holds.First || holds.Last < holds.First {
		return corrupt("a block cannot be decompressed, or is in the wrong place")
	}
	for prev.Index < holds.Last {
		e := d.entryAfter(prev)
		if d.failed() {
			return corrupt("a block is malformed")
		}
		if prev = e.Place(); !visit(e) {
			break
		}
	}
	return nil
}

func (d *decoder) open(block []byte) (prev shard.Place, err error) {
	r := wire.NewReader(block)
	prev = readPlace(&r)
	d.reset()
	for i := range d.columns {
		header := r.Uint()
		column := r.Take(header >> 1)
		if header&1 != 0 {
			if column, err = d.zstd.DecodeAll(column, d.plain[i][:0]); err != nil {
				return prev, err
			}
			d.plain[i] = column
		}
		d.columns[i] = wire.NewReader(column)
	}
	return prev, r.Close()
}

func (d *decoder) entryAfter(prev shard.Place) shard.Entry {
	head := &d.columns[heads]
	e := shard.Entry{Point: shard.Point{Index: prev.Index + 1, Epoch: prev.Epoch + topology.Epoch(head.Uint())}}
	form := head.UintUpTo(chainedEntry)
	if form == emptyEntry {
		return e
	}
	if kind := byte(head.Uint()); form == chainedEntry {
		d.data = shard.AppendChained(d.data[:0], prev, e.Epoch, kind, d.join())
	} else {
		d.data = append(append(d.data[:0], kind), d.join()...)
	}
	e.Data = d.data
	return e
}
