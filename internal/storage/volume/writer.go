package volume

import (
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// DefaultBlockBytes is the size of the entries at which a block ends. A retry of an old bet decompresses one block.
	DefaultBlockBytes = 8 << 10

	// Keys are gathered in buckets by their top bits, so that no step has to sort them all.
	bucketBits = 8
	// keysPerStep takes about two milliseconds to sort.
	keysPerStep = 16 << 10
)

// Layout trades a file's size against the cost of a Pick.
type Layout uint8

const (
	// Smallest is for a file that is only ever read in order. A Pick decodes all of its entry.
	Smallest Layout = iota
	// Sliced bounds a Pick, however large its entry: see slices.go. A hot market's entries take about 7% more.
	Sliced
	// Quick has smaller slices, and compresses nothing: zstd's tables are most of what is left of a Pick. It takes half as much again.
	Quick
)

// Writer makes a file from consecutive entries. It holds one block, and for a volume up to 16 bytes for each record.
// After its first error it writes nothing, and every call returns that error.
type Writer struct {
	// These may be changed at any time. They are not part of the format.
	BlockBytes int
	Layout     Layout

	footer
	out     io.Writer
	written int64
	err     error
	skipped bool // The last entry has been. See Skip.

	block     blockBuilder
	stored    []byte // Scratch space.
	blockRefs refs

	blockKeys blockKeys
	buckets   [][]uint64 // Those that have yet to be written.
	keyCount  int
	page      []byte // The unfinished key page.
	lastKey   uint64 // In that page, or zero.
	pageRefs  refs
}

// NewWriter begins a piece, or a whole volume, of the entries after prev.
func NewWriter(out io.Writer, id topology.ShardID, prev shardlog.Place, whole bool) *Writer {
	w := &Writer{BlockBytes: DefaultBlockBytes, out: out}
	if w.Summary = (Summary{Shard: id, Prev: prev, End: prev, Whole: whole}); whole {
		w.buckets = make([][]uint64, 1<<bucketBits)
	}
	return w
}

// Add takes the next entry, and keeps none of its memory. It refuses one that breaks the chain.
func (w *Writer) Add(e shardlog.Entry) error {
	if w.skipped && w.err == nil {
		w.err = w.afterSkip(e)
		return w.err
	}
	prev, sliceBytes := w.End, w.sliceBytesOf(len(e.Batch()))
	if sliceBytes > 0 && w.block.bytes > 0 {
		w.endBlock()
	}
	if w.err == nil {
		w.err = w.add(e)
	}
	if w.err != nil {
		return w.err
	}
	w.block.sliceBytes, w.block.quick = sliceBytes, w.Layout == Quick
	w.block.add(prev, e)
	if w.buckets != nil {
		w.blockKeys.add(e, widest, w.blockRefs.count())
	}
	if w.block.bytes >= w.BlockBytes || sliceBytes > 0 {
		w.endBlock()
	}
	return w.err
}

func (w *Writer) endBlock() {
	w.stored = w.block.finish(w.stored[:0])
	w.blockRefs = w.blockRefs.with(w.writePart(w.stored, w.End.Index))

	if w.blockKeys.incomplete || w.blockRefs.count() == 1<<maxBlockBits {
		w.buckets = nil // A table that lacked some keys would call them absent.
	}
	if w.buckets == nil {
		return
	}
	for _, number := range w.blockKeys.take() {
		bucket := &w.buckets[number>>(64-bucketBits)]
		*bucket = append(*bucket, number)
		w.keyCount++
	}
}

func (w *Writer) writePart(part []byte, last uint64) ref {
	r := ref{last, w.written, int64(len(part)), xxh3.Hash(part)}
	if w.written = r.end(); w.err == nil {
		_, w.err = w.out.Write(part)
	}
	return r
}

// Finish does a bounded part of the work that follows the last entry. It must be called until it is done.
func (w *Writer) Finish() (done bool, err error) {
	if w.End == w.Prev {
		return false, errors.Join(w.err, errors.New("a volume needs an entry"))
	}
	if !w.blockRefs.endAt(w.End.Index) {
		w.endBlock()
	}
	if len(w.buckets) > 0 {
		if w.writeSomeKeys(); len(w.buckets) > 0 {
			return false, w.err
		}
	}
	w.blocks, w.keyPages = w.writeDirectories(w.blockRefs), w.writeDirectories(w.pageRefs)
	w.writePart(w.withSpare(), 0)
	return w.err == nil, w.err
}

// Size returns how many bytes have been written.
func (w *Writer) Size() int64 { return w.written }

// Close is Finish in one go.
func (w *Writer) Close() error {
	for {
		if done, err := w.Finish(); done || err != nil {
			return err
		}
	}
}

func (w *Writer) writeSomeKeys() {
	w.widths = widthsFor(w.keyCount, w.blockRefs.count())
	for sorted := 0; sorted < keysPerStep && len(w.buckets) > 0; {
		bucket := w.buckets[0]
		w.buckets[0], w.buckets, sorted = nil, w.buckets[1:], sorted+len(bucket)
		for i, number := range bucket {
			bucket[i] = w.widths.pack(Key(number), widest.blockOf(number))
		}
		slices.Sort(bucket)
		for _, number := range slices.Compact(bucket) {
			if w.page, w.lastKey = wire.Uint(w.page, number-w.lastKey), number; len(w.page) >= min(keyPageBytes, w.BlockBytes) {
				w.endKeyPage()
			}
		}
	}
	if len(w.buckets) == 0 && len(w.page) > 0 {
		w.endKeyPage()
	}
}

func (w *Writer) endKeyPage() {
	w.pageRefs = w.pageRefs.with(w.writePart(w.page, w.lastKey))
	w.page, w.lastKey = w.page[:0], 0
}

// writeDirectories writes the refs to some parts, and returns the refs to those.
func (w *Writer) writeDirectories(parts refs) (directories refs) {
	for directory := range slices.Chunk(parts, refsPerDirectory*refBytes) {
		directories = directories.with(w.writePart(directory, directory.at(directory.count()-1).last))
	}
	return directories
}
