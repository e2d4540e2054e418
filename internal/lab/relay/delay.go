package relay

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// A delayed pipe holds at most maxBlocks of data, in at most maxChunks reads.
// Then it stops reading, which slows the sender. 16 MiB in flight for 25 ms
// allows 670 MB/s.
const (
	blockSize = 256 << 10
	maxBlocks = 64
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
	err   error  // Why the stream ends here, if it does.
	frees *block // Set on the last chunk of a block.
}

// delayLine is the receiving end of a pipe's chunks.
type delayLine struct {
	chunks <-chan chunk
	early  *chunk // Taken from chunks before it was due.
}

func (l *delayLine) next() chunk {
	if c := l.early; c != nil {
		l.early = nil
		return *c
	}
	return <-l.chunks
}

// joinDue extends c by the chunks of its block that are due too, as TCP joins the writes that
// wait for a link. On a thin link each delivery waits its turn, so a connection of many small
// writes would otherwise get almost none of the bandwidth.
func (l *delayLine) joinDue(c *chunk, now time.Time) {
	for c.frees == nil && len(l.chunks) > 0 {
		more := <-l.chunks
		if more.due.After(now) {
			l.early = new(more)
			return
		}
		more.data = c.data[:len(c.data)+len(more.data)]
		*c = more
	}
}

// copyDelayed returns the error that ended the stream, when that too is due.
func (p *pipe) copyDelayed(delay time.Duration) error {
	alarm, err := pause.NewAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	chunks := make(chan chunk, maxChunks)
	inUse := make(chan struct{}, maxBlocks)
	go p.read(chunks, inUse, delay)
	line := delayLine{chunks: chunks}
	for {
		c := line.next()
		if len(c.data) > 0 && p.ctx.Err() == nil {
			alarm.SleepUntil(c.due)
			line.joinDue(&c, time.Now())
			p.deliver(c.data)
		}
		if c.frees != nil {
			blocks.Put(c.frees)
			<-inUse
		}
		if c.err != nil {
			alarm.SleepUntil(c.due)
			return c.err
		}
	}
}

func (p *pipe) read(chunks chan<- chunk, inUse chan<- struct{}, delay time.Duration) {
	for {
		inUse <- struct{}{}
		b := blocks.Get().(*block)
		for room := b[:]; len(room) >= minRead; {
			n, err := p.in.read(room)
			c := chunk{data: room[:n], due: time.Now().Add(delay), err: err}
			if room = room[n:]; len(room) < minRead || err != nil {
				c.frees = b
			}
			chunks <- c
			if err != nil {
				return
			}
		}
	}
}
