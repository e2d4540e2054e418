package peers

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

const (
	// maxKeptBytes bounds the frames that are kept for one peer and channel. The oldest are dropped.
	maxKeptBytes = 4 << 20
	// These bound a block, unless one frame is larger. A large one holds four full frames.
	smallBlock, largeBlock = 8 << 10, 1 << 20
)

// keptFrames holds copies of what one peer has yet to confirm on one channel, in order of their stamps.
//
// Every frame that a node sends passes through here, so the copies make no garbage. They lie in two blocks that
// take turns: by the time that one is full, the peer has as a rule confirmed all that was in the other.
type keptFrames struct {
	fifo.Queue[keptFrame]
	bytes  int
	most   int // The most bytes since block was begun.
	newest lease.Instant

	block, previous []byte
	previousUntil   lease.Instant // No frame in previous has a later stamp.
}

type keptFrame struct {
	stamp   lease.Instant
	payload []byte // Good until it is dropped.
}

// keep takes a frame whose stamp is higher than the last.
func (k *keptFrames) keep(stamp lease.Instant, payload []byte) {
	if len(payload) > cap(k.block)-len(k.block) {
		k.block, k.previous, k.previousUntil = k.nextBlock(len(payload)), k.block, k.newest
		k.most = 0
	}
	start := len(k.block)
	k.block = append(k.block, payload...)
	k.Push(keptFrame{stamp, k.block[start:len(k.block):len(k.block)]})
	k.bytes, k.newest = k.bytes+len(payload), stamp
	for k.most = max(k.most, k.bytes); k.bytes > maxKeptBytes; {
		k.dropOldest()
	}
}

// nextBlock returns an empty block with room for a frame. Its size follows what is unconfirmed, down as well as up.
func (k *keptFrames) nextBlock(frameBytes int) []byte {
	wanted := max(min(3*(k.most+frameBytes), largeBlock), smallBlock, frameBytes)
	inUse := k.Len() > 0 && k.At(0).stamp <= k.previousUntil
	if size := cap(k.previous); inUse || size < max(frameBytes, wanted/2) || size > 4*wanted {
		return make([]byte, 0, wanted)
	}
	return k.previous[:0]
}

func (k *keptFrames) dropOldest() { k.bytes -= len(k.Pop().payload) }

// dropThrough drops the frames up to a stamp. If that is beyond them all, the path has gone quiet, and gives back its blocks.
func (k *keptFrames) dropThrough(stamp lease.Instant) {
	for k.Len() > 0 && k.At(0).stamp <= stamp {
		k.dropOldest()
	}
	if quiet := stamp > k.newest; quiet {
		k.block, k.previous = nil, nil
	}
}
