package keyed

import (
	"encoding/binary"
	"math/bits"
)

// Filter is a blocked Bloom filter: a hash sets one bit in each of the eight words
// of one block, so a probe costs one cache miss. The high bits of the hash choose
// the block. Its length is a multiple of BlockSize. The index stores filters on
// disk, so this layout is part of that format.
//
// An absent hash passes about once in 5,000 probes with 24 hashes to a block, and
// once in 1,000 with 32.
type Filter []byte

// BlockSize is the size of a Filter's block in bytes: one cache line.
const BlockSize = 64

func (f Filter) block(hash uint64) *[BlockSize]byte {
	n, _ := bits.Mul64(hash, uint64(len(f)/BlockSize))
	return (*[BlockSize]byte)(f[n*BlockSize:])
}

// picks returns six bits for each word of a block. They depend on all of the hash.
func picks(hash uint64) uint64 {
	hi, lo := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

// Add puts a hash in the filter.
func (f Filter) Add(hash uint64) {
	block, picks := f.block(hash), picks(hash)
	for i := 0; i < BlockSize; i, picks = i+8, picks>>6 {
		word := block[i : i+8]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(picks&63))
	}
}

// MayHold returns false only if hash was never added.
func (f Filter) MayHold(hash uint64) bool {
	block, picks := f.block(hash), picks(hash)
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(block[8*i:]) >> (picks >> (6 * i) & 63) }
	// Four words reject 99 absent hashes in 100, so the one branch is well predicted.
	return word(0)&word(1)&word(2)&word(3)&1 == 1 && word(4)&word(5)&word(6)&word(7)&1 == 1
}

// Line returns an address in the cache line that a probe for hash will read.
func (f Filter) Line(hash uint64) *byte { return &f.block(hash)[0] }
