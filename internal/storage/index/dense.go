package index

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Links are nearly all of an index, and neighbours share their market and the first bits of their key.
// So a leaf of links stores each key as its distance from the one before, in as few bytes as that takes.

const (
	denseLeaf = 0x80 // In place of a page's level.
	// maxDenseValue is more than a link takes, since an entry's number has 40 bits.
	maxDenseValue = 15
)

func distanceSize(distance uint64) int { return (bits.Len64(distance) + 7) / 8 }

func denseSize(distance uint64, value []byte) int { return 1 + distanceSize(distance) + len(value) }

// appendDense appends some items as a dense leaf holds them.
func appendDense(b []byte, leaf items) []byte {
	for last := uint64(0); len(leaf) > 0; last, leaf = leaf.key(), leaf.next() {
		distance, value := leaf.key()-last, leaf.value()
		if len(value) > maxDenseValue {
			invariant.Fail("a link takes %d bytes", len(value))
		}
		size := distanceSize(distance)
		b = append(b, byte(len(value)<<4|size))
		b = append(wire.Word(b, distance)[:len(b)+size], value...)
	}
	return b
}

// keyRange includes both of its ends.
type keyRange struct{ first, last uint64 }

var allKeys, noKeys = keyRange{0, math.MaxUint64}, keyRange{1, 0}

// expand is the inverse of appendDense, for the first bytes of the rest of a page. The page's
// checksum comes after those, so a whole word can be loaded wherever a distance starts.
//
// It walks every item, wanted or not, and reports whether they fill exactly size bytes and their keys never wrap around.
func expand(leaf items, rest []byte, size int, wanted keyRange) (_ items, wellFormed bool) {
	var key uint64
	at := 0
	for at < size {
		valueSize, n := int(rest[at])>>4, int(rest[at])&15
		distance := binary.LittleEndian.Uint64(rest[at+1:at+1+wordSize]) & (1<<(8*n) - 1)
		key, at = key+distance, at+1+n+valueSize
		if n > wordSize || key < distance || at > size {
			return leaf, false
		}
		if wanted.first <= key && key <= wanted.last {
			leaf = append(append(wire.Word(leaf, key), byte(valueSize)), rest[at-valueSize:at]...)
		}
	}
	return leaf, true
}
