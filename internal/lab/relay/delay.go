package relay

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

// A pipe stops reading, which slows the sender, once it holds maxBlocks of data or maxChunks reads.
// 16 MiB in flight for 25 ms allows 670 MB/s. A pipe with no delay stops as soon as it holds anything.
const (
	blockSize = 64 << 10
	maxBlocks = 256
	maxChunks = 1024
	// minRead is the least room in a block that is worth another read.
	minRead = 4 << 10
)

// block holds the bytes of many reads, end to end.
type block [blockSize]byte

var blocks = sync.Pool{New: func() any { return new(block) }}

// chunk is the result of one read, on its way down the link.
type chunk struct {
	data  []byte
	due   time.Time
	err   error  // Why the stream ends here, if it does. It then has no data.
	frees *block // Set on the last chunk of a block.
}

// delayLine holds the chunks that have been read, and not yet written.
type delayLine struct {
	chunks fifo.Queue[chunk]
	blocks int // That are full.

	block *block // The one that is being filled,
	used  int    // and how far.
}

// room returns where the next read belongs.
func (l *delayLine) room() []byte {
	if l.block == nil {
		l.block, l.used = blocks.Get().(*block), 0
	} else if l.chunks.Len() == 0 {
		l.used = 0 // Its start is still in the processor's cache.
	}
	return l.block[l.used:]
}

// add takes n bytes that were read into room.
func (l *delayLine) add(n int, due time.Time) {
	c := chunk{data: l.block[l.used : l.used+n], due: due}
	if l.used += n; blockSize-l.used < minRead {
		c.frees, l.block = l.block, nil
		l.blocks++
	}
	l.chunks.Push(c)
}

func (l *delayLine) end(cause error, due time.Time) { l.chunks.Push(chunk{err: cause, due: due}) }

func (l *delayLine) isFull() bool { return l.blocks >= maxBlocks || l.chunks.Len() >= maxChunks }

// firstDue returns nil if no chunk is due. The result is good until the line next changes.
//
// It joins the first to the others of its block that are due, as TCP joins the writes that
// wait for a link. On a thin link each delivery waits its turn, so a connection of many small
// writes would otherwise get almost none of the bandwidth.
func (l *delayLine) firstDue(now time.Time) *chunk {
	isDue := func(i int) bool { return i < l.chunks.Len() && !l.chunks.At(i).due.After(now) }
	if !isDue(0) {
		return nil
	}
	for l.chunks.At(0).frees == nil && isDue(1) && l.chunks.At(1).err == nil {
		first, next := l.chunks.Pop(), l.chunks.At(0)
		next.data = first.data[:len(first.data)+len(next.data)]
	}
	return l.chunks.At(0)
}

// drop forgets the first n bytes of the first chunk.
func (l *delayLine) drop(n int) {
	first := l.chunks.At(0)
	if first.data = first.data[n:]; len(first.data) > 0 {
		return
	}
	if full := l.chunks.Pop().frees; full != nil {
		blocks.Put(full)
		l.blocks--
	}
}
