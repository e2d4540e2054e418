package index

import (
	"encoding/binary"
	"math/bits"
)

// filter is a blocked Bloom filter: a tag sets one bit in each of the eight
// words of one cache line. It is the same in memory as on disk. Blocks are in the
// order of their tags, so building a filter from sorted items is sequential.
type filter []byte

const (
	blockSize = 64
	// itemsPerBlock gives each item 16 bits, which lets through about one
	// absent tag in a thousand. Each of those costs a read of a page.
	itemsPerBlock = 32
)

func filterSize(items uint64) uint64 { return (items/itemsPerBlock + 1) * blockSize }

func (f filter) block(t tag) *[blockSize]byte {
	n, _ := bits.Mul64(uint64(t)<<(64-hashBits), uint64(len(f)/blockSize))
	return (*[blockSize]byte)(f[n*blockSize:])
}

func (f filter) warm(hashes []uint64) (sum byte) {
	for _, hash := range hashes {
		sum += f.block(tagOf(hash))[0]
	}
	return sum
}

// picks returns six bits for each word of a block. The tags of one block differ
// only in their low bits, and the product spreads those over the rest.
func (t tag) picks() uint64 { return uint64(t) * 0x9e3779b97f4a7c15 >> 16 }

func (f filter) add(t tag) {
	block, picks := f.block(t), t.picks()
	for i := 0; i < blockSize; i, picks = i+8, picks>>6 {
		word := block[i : i+8]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(picks&63))
	}
}

// mayHold does not branch on what it loads: the processor would often guess wrong.
func (f filter) mayHold(t tag) bool {
	block, picks := f.block(t), t.picks()
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(block[8*i:]) >> (picks >> (6 * i) & 63) }
	return word(0)&word(1)&word(2)&word(3)&word(4)&word(5)&word(6)&word(7)&1 == 1
}
