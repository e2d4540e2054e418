package lean

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// fields reads those of a protobuf message. Once it has failed, it finds no more.
type fields struct {
	rest   []byte
	failed bool

	key    uint64 // The field's number and type.
	number uint64
	bytes  []byte
}

func numberKey(field uint64) uint64 { return field<<3 | uint64(protowire.VarintType) }
func bytesKey(field uint64) uint64  { return field<<3 | uint64(protowire.BytesType) }

func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	// Most fields have a key of one byte, and a value or a length of one more.
	if b := f.rest; len(b) >= 2 && b[0]|b[1] < 0x80 {
		switch end := 2 + int(b[1]); {
		case protowire.Type(b[0]&7) == protowire.VarintType:
			f.key, f.number, f.rest = uint64(b[0]), uint64(b[1]), b[2:]
			return true
		case protowire.Type(b[0]&7) == protowire.BytesType && end <= len(b):
			f.key, f.bytes, f.rest = uint64(b[0]), b[2:end], b[end:]
			return true
		}
	}
	const highestKey = uint64(protowire.MaxValidNumber)<<3 | 7
	f.key = f.varint()
	switch kind := protowire.Type(f.key & 7); {
	case f.key > highestKey:
		f.expect(false)
	case kind == protowire.VarintType:
		f.number = f.varint()
	case kind == protowire.BytesType:
		if length := f.varint(); f.expect(length <= uint64(len(f.rest))) {
			f.bytes, f.rest = f.rest[:length], f.rest[length:]
		}
	default:
		if n := protowire.ConsumeFieldValue(protowire.Number(f.key>>3), kind, f.rest); f.expect(n >= 0) {
			f.rest = f.rest[n:]
		}
	}
	return !f.failed
}

func (f *fields) varint() uint64 {
	if len(f.rest) > 0 && f.rest[0] < 0x80 {
		v := f.rest[0]
		f.rest = f.rest[1:]
		return uint64(v)
	}
	v, n := protowire.ConsumeVarint(f.rest)
	if f.expect(n >= 0) {
		f.rest = f.rest[n:]
	}
	return v
}

func (f *fields) expect(ok bool) bool {
	if !ok {
		f.rest, f.failed = nil, true
	}
	return ok
}

// moment reads the present field, which is a Timestamp, as microseconds since 1970.
func (f *fields) moment(micros *int64) {
	var seconds, nanos int64
	inner := fields{rest: f.bytes}
	for inner.next() {
		switch inner.key {
		case numberKey(1):
			seconds = int64(inner.number)
		case numberKey(2):
			nanos = int64(int32(inner.number))
		}
	}
	const latest = 1 << 40
	ordinary := seconds > 0 && seconds < latest && nanos >= 0 && nanos < 1e9
	f.expect(!inner.failed && ordinary && *micros == 0)
	*micros = seconds*1e6 + nanos/1e3
}

// appendNumber leaves out a zero. Like the functions that follow, it is for fields below 16.
func appendNumber(b []byte, field byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, byte(numberKey(uint64(field)))), v)
}

func appendText(b []byte, field byte, s string) []byte {
	return append(binary.AppendUvarint(append(b, byte(bytesKey(uint64(field)))), uint64(len(s))), s...)
}

// beginMessage leaves one byte for the length, and returns where the message starts.
func beginMessage(b []byte, field byte) (_ []byte, start int) {
	return append(b, byte(bytesKey(uint64(field))), 0), len(b) + 2
}

func endMessage(b []byte, start int) []byte {
	length := len(b) - start
	if length < 0x80 {
		b[start-1] = byte(length)
		return b
	}
	return slices.Replace(b, start-1, start, binary.AppendUvarint(nil, uint64(length))...)
}
