// Package wire holds the few primitives from which Homeward's compact formats
// are made: varints, fixed words and length-prefixed bytes.
package wire

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrMalformed reports input that ends early, runs on, or holds a value out of range.
var ErrMalformed = errors.New("malformed encoding")

// Uint appends v as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// Word appends v in eight bytes, which suits random numbers.
func Word[T ~uint64](b []byte, v T) []byte { return binary.LittleEndian.AppendUint64(b, uint64(v)) }

// Bool appends v in one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Bytes appends v after its length.
func Bytes[T ~string | ~[]byte](b []byte, v T) []byte { return append(Uint(b, len(v)), v...) }

// Reader takes values off the front of a buffer. After the first failure it
// returns zeros, so a decoder checks Err once, at the end.
type Reader struct {
	data   []byte
	at     int // An offset costs less to move than a slice does.
	failed bool
}

// NewReader reads b, which must never change afterwards: Bytes and String
// return parts of it, not copies.
func NewReader(b []byte) Reader { return Reader{data: b} }

// Uint reads a varint. It refuses one that is longer than it need be, which nothing writes. Keys are hashed
// and compared as they are encoded, so a key with a second encoding could be stored and then never be found.
func (r *Reader) Uint() uint64 {
	if r.at < len(r.data) && r.data[r.at] < 0x80 { // Most are lengths and small numbers.
		r.at++
		return uint64(r.data[r.at-1])
	}
	var v uint64
	for i, b := range r.data[r.at:min(len(r.data), r.at+binary.MaxVarintLen64)] {
		if v |= uint64(b&0x7f) << (7 * uint(i) % 64); b >= 0x80 {
			continue
		}
		if overflows := i == binary.MaxVarintLen64-1 && b > 1; b == 0 || overflows { // A zero of one byte has been returned above.
			break
		}
		r.at += i + 1
		return v
	}
	r.Fail()
	return 0
}

// UintUpTo reads a varint, and fails if it is above limit.
func (r *Reader) UintUpTo(limit uint64) uint64 {
	v := r.Uint()
	if v > limit {
		r.Fail()
		return 0
	}
	return v
}

// Count reads the length of a list whose items take a byte or more each, so a
// forged length cannot cause a huge allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Word reads what Word wrote.
func (r *Reader) Word() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	return binary.LittleEndian.Uint64(r.take(8))
}

// Bool reads what Bool wrote.
func (r *Reader) Bool() bool { return r.UintUpTo(1) == 1 }

// Bytes reads what Bytes wrote.
func (r *Reader) Bytes() []byte {
	if at := r.at; at < len(r.data) && r.data[at] < 0x80 && int(r.data[at]) < len(r.data)-at {
		r.at += 1 + int(r.data[at])
		return r.data[at+1 : r.at : r.at]
	}
	return r.take(r.Count())
}

// String is Bytes as a string. It pins the whole buffer: clone it to keep it.
func (r *Reader) String() string {
	b := r.Bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

// Take reads n bytes that have no length before them. It returns nil if there are fewer.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	return r.take(int(n))
}

func (r *Reader) take(n int) []byte {
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.at }

// Offset returns the number of bytes that have been read.
func (r *Reader) Offset() int { return r.at }

// Rest returns the bytes that have yet to be read.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close is Err for a decoder that expects nothing more.
func (r *Reader) Close() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Flag returns bit if set is true, and otherwise zero.
func Flag(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}
