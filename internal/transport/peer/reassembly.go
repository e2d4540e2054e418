package peer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// After the hellos, a subflow carries chunks. Each is this header, little-endian, and
// then bytes of the stream. A chunk need not begin or end where a frame does.
const (
	chunkOffsetAt   = 0
	chunkLengthAt   = 8
	chunkHeaderSize = 12
)

// maxEarly bounds the bytes that wait for a gap before them to be filled. A stream
// that passes it is closed.
const maxEarly = 32 << 20

func appendChunkHeader(b []byte, offset uint64, length int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, offset), uint32(length))
}

// chunkReader finds the chunks in a subflow's bytes. It can stop and go on at any byte.
type chunkReader struct {
	add func(piece) error // It must not keep the data.

	buffer      [maxRecord]byte
	headerSeen  int    // How much of the next header is in the buffer.
	offset, end uint64 // What is still to come of the present chunk.
}

// readFrom passes on the bytes as they arrive, until either side fails.
func (r *chunkReader) readFrom(from io.Reader) (err error) {
	for err == nil {
		if r.offset < r.end {
			err = r.readData(from)
		} else {
			err = r.readHeader(from)
		}
	}
	return err
}

func (r *chunkReader) readHeader(from io.Reader) error {
	n, err := from.Read(r.buffer[r.headerSeen:chunkHeaderSize])
	if r.headerSeen += n; r.headerSeen == chunkHeaderSize {
		r.headerSeen = 0
		r.offset = binary.LittleEndian.Uint64(r.buffer[chunkOffsetAt:])
		r.end = r.offset + uint64(binary.LittleEndian.Uint32(r.buffer[chunkLengthAt:]))
	}
	return err
}

func (r *chunkReader) readData(from io.Reader) error {
	n, err := from.Read(r.buffer[:min(r.end-r.offset, maxRecord)])
	if n == 0 {
		return err
	}
	p := piece{r.offset, r.buffer[:n]}
	r.offset += uint64(n)
	return cmp.Or(r.add(p), err)
}

// reassembly puts a stream back together from pieces that may come in any order,
// overlap, or come twice.
type reassembly struct {
	next       uint64  // Every byte before this offset has been passed on.
	early      []piece // Sorted by offset.
	earlyBytes int
}

type piece struct {
	offset uint64
	data   []byte
}

// add calls consume with the bytes that now follow on in order. Neither keeps data.
func (r *reassembly) add(p piece, consume func(data []byte) error) error {
	if p.offset > r.next {
		return r.hold(p)
	}
	for {
		if seen := r.next - p.offset; seen < uint64(len(p.data)) {
			r.next = p.offset + uint64(len(p.data))
			if err := consume(p.data[seen:]); err != nil {
				return err
			}
		}
		if len(r.early) == 0 || r.early[0].offset > r.next {
			return nil
		}
		p, r.early[0], r.early = r.early[0], piece{}, r.early[1:]
		r.earlyBytes -= len(p.data)
	}
}

func (r *reassembly) hold(p piece) error {
	if r.earlyBytes += len(p.data); r.earlyBytes > maxEarly {
		return fmt.Errorf("%w: over %d bytes wait for those at offset %d", errBadFrame, maxEarly, r.next)
	}
	i, _ := slices.BinarySearchFunc(r.early, p.offset, func(q piece, offset uint64) int { return cmp.Compare(q.offset, offset) })
	r.early = slices.Insert(r.early, i, piece{p.offset, slices.Clone(p.data)})
	return nil
}
