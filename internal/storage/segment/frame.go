package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// A frame's header is the size of its body, its number within the segment, and
// a checksum of all three.
const (
	frameHeaderBytes = 4 + 4 + 8

	manifestFrame = 0
	summaryFrame  = math.MaxUint32
)

// errNoFrame reports bytes that are not the frame that was expected. Only the
// caller can tell whether that is damage, a crash, or simply the end.
var errNoFrame = errors.New("a frame is missing or fails its checksum")

// beginFrame leaves room for a header at the start of b.
func beginFrame(b []byte) []byte { return append(b[:0], make([]byte, frameHeaderBytes)...) }

// finishFrame fills in the header.
func finishFrame(frame []byte, salt uint64, number uint32) []byte {
	body := frame[frameHeaderBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(body)))
	binary.LittleEndian.PutUint32(frame[4:], number)
	binary.LittleEndian.PutUint64(frame[8:], frameChecksum(body, salt, number))
	return frame
}

func frameChecksum(body []byte, salt uint64, number uint32) uint64 {
	return xxh3.HashSeed(body, salt+uint64(number))
}

func parseFrameHeader(b []byte) (size int64, number uint32, checksum uint64) {
	return int64(binary.LittleEndian.Uint32(b)), binary.LittleEndian.Uint32(b[4:]), binary.LittleEndian.Uint64(b[8:])
}

// frameReader reads consecutive frames from part of a file.
type frameReader struct {
	in     *bufio.Reader
	offset int64 // The end of the last good frame.
	limit  int64
	frame  []byte
}

func newFrameReader(f io.ReaderAt, offset, limit int64, bufferBytes int) *frameReader {
	bufferBytes = int(min(int64(bufferBytes), limit-offset))
	return &frameReader{in: bufio.NewReaderSize(io.NewSectionReader(f, offset, limit-offset), bufferBytes), offset: offset, limit: limit}
}

// next returns a frame's body, which is good until the next call.
func (r *frameReader) next(salt uint64, number uint32) ([]byte, error) {
	header, err := r.in.Peek(frameHeaderBytes)
	if err != nil {
		return nil, endIsNoFrame(err)
	}
	size, gotNumber, checksum := parseFrameHeader(header)
	size += frameHeaderBytes
	if gotNumber != number || size > r.limit-r.offset {
		return nil, errNoFrame
	}
	r.frame = slices.Grow(r.frame[:0], int(size))[:size]
	if _, err := io.ReadFull(r.in, r.frame); err != nil {
		return nil, endIsNoFrame(err)
	}
	body := r.frame[frameHeaderBytes:]
	if frameChecksum(body, salt, number) != checksum {
		return nil, errNoFrame
	}
	r.offset += size
	return body, nil
}

func endIsNoFrame(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errNoFrame
	}
	return err
}

// holdsFrameAfter reports whether rest, which begins where a frame should have
// been, holds a later frame or a summary. The size of the bad frame cannot be
// trusted, so it tries every offset. Few of them get as far as a checksum.
func holdsFrameAfter(rest []byte, salt uint64, missing uint32) bool {
	for skipped := 0; len(rest) >= frameHeaderBytes; skipped, rest = skipped+1, rest[1:] {
		size, number, checksum := parseFrameHeader(rest)
		plausible := number == summaryFrame || number > missing && int64(number-missing) <= int64(skipped/frameHeaderBytes)
		if body := rest[frameHeaderBytes:]; plausible && size <= int64(len(body)) && frameChecksum(body[:size], salt, number) == checksum {
			return true
		}
	}
	return false
}
