package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// tailBytes is what Open reads at first. It holds the footer of a volume of DefaultBytes.
	tailBytes = 12 << 10
	// maxFooterBytes is more than that of a volume of MaxBytes.
	maxFooterBytes = tailBytes * (MaxBytes / DefaultBytes)
)

// Reader reads a file. It holds only the footer, never changes, and is safe for concurrent use.
type Reader struct {
	*footer
	file     io.ReaderAt
	footerAt int64 // Where the parts end.
	size     int64
}

// ReadError says which entries a failure has put out of reach.
type ReadError struct {
	Range
	Err error // It wraps ErrCorrupt, or is that of the io.ReaderAt.
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("entries %d to %d: %v", e.First, e.Last, e.Err)
}

func (e *ReadError) Unwrap() error { return e.Err }

// Open reads the footer of a file of some size, or else its spare. A Check reports damage to either.
func Open(file io.ReaderAt, size int64) (*Reader, error) {
	r := &Reader{file: file, size: size}
	err := r.readFooter(size)
	if damaged := errors.Is(err, ErrCorrupt); err == nil || damaged && r.readSpare() {
		return r, nil
	}
	return nil, err
}

// readFooter reads the one whose trailer ends at an offset.
func (r *Reader) readFooter(end int64) error {
	if end < int64(trailerBytes) {
		return corrupt("it has only %d bytes", end)
	}
	last := func(n int64) ([]byte, error) { return r.read(end-n, n, nil) }
	tail, err := last(min(end, tailBytes))
	if err != nil { // A bad sector before the footer must not cost the whole file.
		if tail, err = last(int64(trailerBytes)); err != nil {
			return err
		}
	}
	wanted := int64(trailerBytes) + int64(binary.LittleEndian.Uint32(tail[len(tail)-trailerBytes:]))
	if wanted > int64(len(tail)) {
		if tail, err = last(wanted); err != nil {
			return err
		}
	}
	if r.footer, err = decodeFooter(bytes.Clone(tail[int64(len(tail))-wanted:])); err == nil {
		r.footerAt = r.size - footerCopies*wanted
	}
	return err
}

// readSpare looks for its trailer, since the damage may be to the size that would lead there.
func (r *Reader) readSpare() (found bool) {
	from := max(r.size-maxFooterBytes, 0)
	tail, _ := r.read(from, r.size-from, nil)
	for at := len(tail); !found; {
		if at = bytes.LastIndex(tail[:at], []byte(magic)); at < 0 {
			return false
		}
		end := from + int64(at+len(magic)+checksumBytes)
		found = r.readFooter(end) == nil && end-r.footerAt == r.size-end
	}
	return true
}

// On returns a reader of the same file through another handle. So a footer can be kept while its file is closed.
func (r *Reader) On(file io.ReaderAt) *Reader { return &Reader{r.footer, file, r.footerAt, r.size} }

// read reuses the memory of buf.
func (r *Reader) read(offset, size int64, buf []byte) ([]byte, error) {
	if offset < 0 || size < 0 || size > min(r.size-offset, maxBlockBytes) {
		return nil, corrupt("it refers to bytes that it lacks")
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	switch n, err := r.file.ReadAt(buf, offset); {
	case n == len(buf):
		return buf, nil
	case errors.Is(err, io.EOF):
		return nil, corrupt("it ends before byte %d", offset+size)
	default:
		return nil, err
	}
}

func (r *Reader) readPart(part ref, buf []byte) ([]byte, error) {
	buf, err := r.read(part.offset, part.size, buf)
	if err != nil {
		return nil, err
	}
	return buf, part.verify(buf)
}

func (r ref) verify(part []byte) error {
	if xxh3.Hash(part) != r.checksum {
		return corrupt("bytes %d to %d fail their checksum", r.offset, r.end()-1)
	}
	return nil
}

func (r *Reader) readDirectory(directories refs, place int, buf []byte) (refs, error) {
	if place >= directories.count() {
		return nil, corrupt("it refers to a directory that it lacks")
	}
	part := directories.at(place)
	buf, err := r.readPart(part, buf)
	if err == nil && !refs(buf).endAt(part.last) {
		err = corrupt("a directory is malformed")
	}
	return buf, err
}

// rangeOf returns the entries under one of some refs, all of which together start at first.
func rangeOf(rs refs, place int, first uint64) Range {
	if place > 0 {
		first = rs.at(place-1).last + 1
	}
	return Range{first, rs.at(place).last}
}

func (r *Reader) rangeOfDirectory(place int) Range { return rangeOf(r.blocks, place, r.Prev.Index+1) }

// eachPart visits the parts of a directory from a place on, until visit returns false. It fetches them with one read:
// the first, and then as many as are wanted and fit in maxBytes. A part that is bad comes with its error.
func (r *Reader) eachPart(d *decoder, directory refs, from int, through uint64, maxBytes int, visit func(place int, part []byte, err error) bool) {
	start, to := directory.at(from).offset, from+1
	for ; to < directory.count(); to++ {
		before, next := directory.at(to-1), directory.at(to)
		if before.last >= through || next.offset != before.end() || next.end()-start > int64(maxBytes) {
			break
		}
	}
	var failure error
	d.stored, failure = r.read(start, directory.at(to-1).end()-start, d.stored)
	for place, more := from, true; place < to && more; place++ {
		switch part := directory.at(place); {
		case failure == nil:
			stored := d.stored[part.offset-start:][:part.size]
			more = visit(place, stored, part.verify(stored))
		case to == from+1:
			more = visit(place, nil, failure)
		default: // One bad sector fails the whole read.
			stored, err := r.readPart(part, nil)
			more = visit(place, stored, err)
		}
	}
}

// Entries is shard.Log's method, for entries that the file holds. It stops short of
// one that cannot be read. If that is the first, the error is a *ReadError.
func (r *Reader) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	return r.EntriesBy(func(decode func()) { decode() }, lo, hi, maxBytes)
}

// EntriesBy is Entries, and has compute run the decoding of each block, which waits for no file.
func (r *Reader) EntriesBy(compute func(decode func()), lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if lo <= r.Prev.Index || lo >= hi || hi-1 > r.End.Index {
		return nil, fmt.Errorf("asked for entries [%d, %d) of %v", lo, hi, r.Name())
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	g := gathering{next: lo, hi: hi, room: maxBytes}
	decode := func(block []byte, holds Range) (more bool, err error) {
		compute(func() { err = d.each(block, holds, g.add) })
		return g.wantsMore(), err
	}
	var failure error
	for g.wantsMore() && failure == nil {
		// Blocks are smaller than their entries, so that many bytes of them are nearly always enough.
		failure = r.eachBlock(d, g.next, hi-1, g.room, decode)
	}
	if len(g.entries) == 0 {
		return nil, failure
	}
	return g.entries, nil
}

// gathering is a call of Entries in progress.
type gathering struct {
	entries  []shardlog.Entry
	next, hi uint64
	room     int // Negative once an entry has not fitted.
}

func (g *gathering) wantsMore() bool {
	return g.next < g.hi && (g.room >= 0 || len(g.entries) == 0)
}

func (g *gathering) add(e shardlog.Entry) (more bool) {
	if e.Index == g.next {
		if g.room -= len(e.Data); g.room >= 0 || len(g.entries) == 0 {
			e.Data = bytes.Clone(e.Data)
			g.entries, g.next = append(g.entries, e), g.next+1
		}
	}
	return g.wantsMore()
}

// eachBlock reads the directory that has an entry, and visits its blocks from that entry's on, as eachPart does. A failure is a *ReadError.
func (r *Reader) eachBlock(d *decoder, first, through uint64, maxBytes int, visit func(block []byte, holds Range) (more bool, _ error)) (failure error) {
	place := r.blocks.search(first)
	all := r.rangeOfDirectory(place)
	directory, err := r.readDirectory(r.blocks, place, d.directory)
	if d.directory = directory; err != nil {
		return &ReadError{all, err}
	}
	r.eachPart(d, directory, directory.search(first), through, maxBytes, func(place int, block []byte, err error) (more bool) {
		holds := rangeOf(directory, place, all.First)
		if err == nil {
			more, err = visit(block, holds)
		}
		if err != nil {
			failure = &ReadError{holds, err}
		}
		return more && err == nil
	})
	return failure
}
