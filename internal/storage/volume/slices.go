package volume

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// A hot market's entry may have thousands of records, and a retry wants one. So a large entry is a block by itself,
// and its records are cut into slices, each of which can be decoded without the others.
//
// A reader need not know of this. A slice's first record takes nothing from the one before it. A column that is
// compressed has a zstd frame for each slice, and frames that follow each other decode as one. The list of the slices is
// a frame of the kind that zstd skips, in the column of verbatim bytes, which is otherwise empty in such a block:
//
//	list  = slice*
//	slice = length filter; for each column but heads, how many of its stored bytes are the slice's
//
// The filter is a keyed.Filter of the XXH3 of each record's key.

const (
	// keysPerFilterBlock makes a filter take a byte for each record, and let one absent key in thirty pass.
	keysPerFilterBlock = 64
	// A skippable frame begins with this number, and its size.
	skippableMagic, skippableHeaderBytes = 0x184D2A50, 8
)

// sliceBytesOf returns the size of the slices into which a body is cut, or zero if it is not.
func (w *Writer) sliceBytesOf(body int) int {
	wanted := [...]int{Sliced: 2 * w.BlockBytes, Quick: w.BlockBytes / 2}[w.Layout]
	if wanted == 0 {
		return 0
	}
	if count := (body + wanted/2) / wanted; count > 1 {
		return body/count + 1
	}
	return 0
}

// slicer is the part of a splitter that cuts one body into slices.
type slicer struct {
	sliceBytes int // Zero if the block is not to be cut.
	cuts       []cut
	open       int      // The bytes of the records since the last cut.
	keyHashes  []uint64 // Of all of its records.
}

// cut is where a slice ends.
type cut struct {
	records int
	ends    [columnCount]int
}

func (s *splitter) endSlice() {
	c := cut{records: len(s.keyHashes)}
	for i, column := range s.columns {
		c.ends[i] = len(column)
	}
	s.cuts, s.open = append(s.cuts, c), 0
}

// noteKey takes the key of the next record, which has some size. It reports whether that begins a slice.
func (s *splitter) noteKey(key []byte, size int) (begins bool) {
	if s.sliceBytes == 0 {
		return false
	}
	if begins = s.open >= s.sliceBytes; begins {
		s.endSlice()
	}
	s.open, s.keyHashes = s.open+size, append(s.keyHashes, xxh3.Hash(key))
	return begins
}

// appendSliced appends the columns of a block that has been cut.
func (b *blockBuilder) appendSliced(block []byte, encoder *zstd.Encoder) []byte {
	b.endSlice()
	sizes := make([][columnCount]int, len(b.cuts))
	var compressed [columnCount]bool
	for i := heads + 1; i < columnCount; i++ {
		if compressed[i] = !b.quick && b.compressSlices(i, encoder, sizes); compressed[i] {
			continue
		}
		start := 0
		for n, c := range b.cuts {
			sizes[n][i], start = c.ends[i]-start, c.ends[i]
		}
	}
	b.frames[verbatim], compressed[verbatim] = b.appendList(b.frames[verbatim][:0], sizes), true
	for i, column := range b.columns {
		if compressed[i] {
			column = b.frames[i]
		}
		block = appendColumn(block, column, compressed[i])
	}
	return block
}

// compressSlices makes the frames of a column and notes their sizes. It reports whether they gain enough.
func (b *blockBuilder) compressSlices(i int, encoder *zstd.Encoder, sizes [][columnCount]int) bool {
	frames, start := b.frames[i][:0], 0
	for n, c := range b.cuts {
		before := len(frames)
		frames = encoder.EncodeAll(b.columns[i][start:c.ends[i]], frames)
		sizes[n][i], start = len(frames)-before, c.ends[i]
	}
	b.frames[i] = frames
	return len(frames)+len(b.cuts)*minSavedBytes <= len(b.columns[i])
}

func (b *blockBuilder) appendList(frame []byte, sizes [][columnCount]int) []byte {
	frame = append(binary.LittleEndian.AppendUint32(frame, skippableMagic), 0, 0, 0, 0)
	first := 0
	for n, c := range b.cuts {
		size := (c.records - first + keysPerFilterBlock - 1) / keysPerFilterBlock * keyed.BlockSize
		frame = append(wire.Uint(frame, size), make([]byte, size)...)
		for _, hash := range b.keyHashes[first:c.records] {
			keyed.Filter(frame[len(frame)-size:]).Add(hash)
		}
		for _, size := range sizes[n][heads+1:] {
			frame = wire.Uint(frame, size)
		}
		first = c.records
	}
	binary.LittleEndian.PutUint32(frame[skippableHeaderBytes-4:], uint32(len(frame)-skippableHeaderBytes))
	return frame
}

// sliceList returns nil unless the block has been cut.
func (s *storedColumns) sliceList() []byte {
	c := s[verbatim]
	if !c.compressed || len(c.bytes) <= skippableHeaderBytes || binary.LittleEndian.Uint32(c.bytes) != skippableMagic {
		return nil
	}
	return c.bytes[skippableHeaderBytes:]
}

// slicesFor appends the slices that may hold a key, in order. It appends none unless the list accounts for every column exactly.
func (s storedColumns) slicesFor(key []byte, found []storedColumns) []storedColumns {
	list, hash := wire.NewReader(s.sliceList()), xxh3.Hash(key)
	s[heads].bytes, s[verbatim].bytes = nil, nil
	for list.Len() > 0 {
		filter, slice := keyed.Filter(list.Bytes()), s
		for i := heads + 1; i < columnCount; i++ {
			size := list.UintUpTo(uint64(len(s[i].bytes)))
			slice[i].bytes, s[i].bytes = s[i].bytes[:size], s[i].bytes[size:]
		}
		if len(filter) >= keyed.BlockSize && filter.MayHold(hash) {
			found = append(found, slice)
		}
	}
	if list.Err() != nil || slices.ContainsFunc(s[:], func(c storedColumn) bool { return len(c.bytes) > 0 }) {
		return nil
	}
	return found
}
