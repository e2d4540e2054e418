package lean

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// These are HTTP/2's own, until a node's settings say otherwise.
const (
	firstWindow     = 65_535
	firstTableBytes = 4096
	maxFrameBytes   = 16 << 10
	lastStreamID    = math.MaxInt32
)

var (
	errRetired  = errors.New("the connection takes no more calls")
	errSilent   = errors.New("the connection was silent for as long as a call lasts")
	errTooLarge = errors.New("the request does not fit in one frame")
)

// conn is one HTTP/2 connection. A call writes its own frames, whole and together, and one
// goroutine reads all the answers. So nothing is handed from goroutine to goroutine on the way
// out, and a call costs one write at most.
type conn struct {
	stub    *stub
	socket  net.Conn
	retired atomic.Bool   // It takes no more calls, and closes when its last has ended.
	frames  atomic.Uint64 // How many have been read.

	mu      sync.Mutex
	changed sync.Cond // There may be room for another call, or the connection has retired.
	streams map[uint32]*stream
	nextID  uint32
	failure error // Why it retired.

	// What the node allows. Nothing is sent until its settings have come.
	settled      bool
	maxStreams   uint32
	window       int // Bytes of requests, for the whole connection,
	streamWindow int // and for each stream.

	framer  *http2.Framer // Writes to pending.
	pending bytes.Buffer
	spare   bytes.Buffer // What is being written, while writing is set.
	writing bool         // Someone will write all that is pending.

	encoder *hpack.Encoder // Writes to block.
	block   bytes.Buffer
	// blockOf is the path whose headers block holds, if they may be sent again as they are.
	blockOf string
}

// stream is a call that waits for its answer.
type stream struct {
	answer
	err  error
	done chan struct{}
}

// newConn returns once the node has sent its settings.
func newConn(ctx context.Context, s *stub, socket net.Conn) (*conn, error) {
	c := &conn{stub: s, socket: socket, streams: map[uint32]*stream{}, nextID: 1, maxStreams: math.MaxUint32, window: firstWindow, streamWindow: firstWindow}
	c.changed.L = &c.mu
	c.framer, c.encoder = http2.NewFramer(&c.pending, nil), hpack.NewEncoder(&c.block)
	defer context.AfterFunc(ctx, func() { c.fail(ctx.Err()) })()

	c.mu.Lock()
	defer c.mu.Unlock()
	go c.read()
	// Here and below the framer writes to memory, and cannot fail.
	c.pending.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxAnswerBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-firstWindow)
	c.flush()
	return c, c.await(ctx, func() bool { return c.settled })
}

func (c *conn) usable() bool { return c != nil && !c.retired.Load() }

// exchange makes one call. A nil body makes it a request that has none.
func (c *conn) exchange(ctx context.Context, path string, body []byte) (*answer, error) {
	heard := c.frames.Load()
	s := &stream{done: make(chan struct{})}
	id, err := c.send(ctx, s, path, body)
	if err != nil {
		return nil, err
	}
	select {
	case <-s.done:
		return &s.answer, s.err
	case <-ctx.Done():
	}
	if c.frames.Load() == heard {
		c.fail(errSilent) // A machine that has lost power may never reset it.
	} else {
		c.cancel(id)
	}
	return nil, ctx.Err()
}

func (c *conn) send(ctx context.Context, s *stream, path string, body []byte) (id uint32, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(body) > min(c.streamWindow, maxFrameBytes) {
		return 0, errTooLarge
	}
	hasRoom := func() bool { return uint32(len(c.streams)) < c.maxStreams && len(body) <= c.window }
	if err := c.await(ctx, hasRoom); err != nil {
		return 0, err
	}
	id = c.nextID
	if c.nextID += 2; id == lastStreamID {
		c.retired.Store(true)
	}
	c.streams[id] = s
	c.window -= len(body)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.headerBlock(path), EndHeaders: true, EndStream: body == nil})
	if body != nil {
		_ = c.framer.WriteData(id, true, body)
	}
	if c.stub.Gather > 0 {
		c.flushAfter(c.stub.Gather)
	} else {
		c.flush()
	}
	return id, nil
}

// headerBlock encodes a request's headers. Once each has come down to a byte, it is an index
// into the table of headers and changes nothing there. So the block is good until another is encoded.
func (c *conn) headerBlock(path string) []byte {
	if c.blockOf != path {
		fields := c.stub.headers(path)
		c.block.Reset()
		for _, field := range fields {
			_ = c.encoder.WriteField(field)
		}
		if c.blockOf = ""; c.block.Len() == len(fields) {
			c.blockOf = path
		}
	}
	return c.block.Bytes()
}

// await waits, with the lock held, until a condition holds on a connection that takes calls.
func (c *conn) await(ctx context.Context, holds func() bool) error {
	if c.usable() && holds() {
		return nil
	}
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed.Broadcast()
	})()
	for c.usable() && ctx.Err() == nil {
		if holds() {
			return nil
		}
		c.changed.Wait()
	}
	return errors.Join(errRetired, c.failure, ctx.Err())
}

// flush writes what is pending, unless someone else will. The caller holds the lock, which is let go meanwhile.
func (c *conn) flush() {
	if !c.writing {
		c.writing = true
		c.drain()
	}
}

// flushAfter is flush in another goroutine, and never lets the lock go.
func (c *conn) flushAfter(wait time.Duration) {
	if c.writing {
		return
	}
	c.writing = true
	time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drain()
	})
}

func (c *conn) drain() {
	for c.pending.Len() > 0 {
		c.pending, c.spare = c.spare, c.pending
		c.mu.Unlock()
		if _, err := c.socket.Write(c.spare.Bytes()); err != nil {
			c.fail(err)
		}
		c.mu.Lock()
		c.spare.Reset()
	}
	c.writing = false
}

// cancel tells the node that nobody waits for a stream's answer any longer.
func (c *conn) cancel(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams[id] != nil {
		_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel)
		c.flushAfter(0)
		c.end(id, context.Canceled)
	}
}

// end hands a stream back to its call, if that still waits. The caller holds the lock.
func (c *conn) end(id uint32, err error) {
	if s := c.streams[id]; s != nil {
		delete(c.streams, id)
		s.err = err
		close(s.done)
		c.changed.Signal()
		c.closeIfDone()
	}
}

// retire ends the calls after a stream with an error, and lets the others finish. The caller holds the lock.
func (c *conn) retire(lastServed uint32, err error) {
	if !c.retired.Swap(true) {
		c.failure = err
	}
	c.changed.Broadcast()
	c.closeIfDone()
	for id := range c.streams {
		if id > lastServed {
			c.end(id, err)
		}
	}
}

func (c *conn) closeIfDone() {
	if c.retired.Load() && len(c.streams) == 0 {
		go c.socket.Close() // TLS says goodbye first, and may have to wait for that.
	}
}

// fail ends the connection, and every call on it.
func (c *conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retire(0, err)
}
