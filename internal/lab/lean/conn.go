package lean

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

// These are HTTP/2's own, until a node's settings say otherwise.
const (
	firstWindow     = 65_535
	firstTableBytes = 4096
	maxFrameBytes   = 16 << 10
	lastStreamID    = math.MaxInt32
)

var (
	errUsedUp   = errors.New("the connection has used all of its streams")
	errSilent   = errors.New("the connection was silent for as long as a call lasts")
	errTooLarge = errors.New("the request does not fit in one frame")
)

// conn is one HTTP/2 connection. Whoever starts a call writes its frames, whole and together,
// and one goroutine reads the answers and ends their calls. So a call costs one write at most,
// and wakes no goroutine but that one.
//
// Its methods need the lock unless they take it.
type conn struct {
	stub  *stub
	close context.CancelFunc

	mu       sync.Mutex
	waiting  fifo.Queue[*call] // For room. Their time-outs bound them.
	streams  map[uint32]*call
	finished []*call // To be told by unlock.
	nextID   uint32
	retired  bool   // It takes no more calls, and closes when its last has ended.
	frames   uint64 // How many have been read.

	// What the node allows, which is no stream until its settings have come.
	maxStreams   uint32
	window       int // Bytes of requests, for the whole connection,
	streamWindow int // and for each stream.

	socket  net.Conn
	framer  *http2.Framer // Writes to pending, and so cannot fail.
	pending bytes.Buffer
	writing bool // A goroutine will write all that is pending.

	encoder *hpack.Encoder // Writes to block.
	block   bytes.Buffer
	blockOf string // The path whose headers block holds, if they may be sent again as they are.
}

// call is a request, and as much of its answer as has come.
type call struct {
	path     string
	request  []byte        // Nil if it has no body,
	response proto.Message // and then the answer's is not read.
	deadline time.Time
	done     func(error)

	framesBefore uint64 // Those that its connection had read when it began.
	answer
	err error
}

// newConn returns at once. Calls wait until the connection is made.
func newConn(s *stub) *conn {
	ctx, cancel := context.WithCancel(s.open)
	c := &conn{stub: s, close: cancel, streams: map[uint32]*call{}, nextID: 1, window: firstWindow, streamWindow: firstWindow}
	c.framer, c.encoder = http2.NewFramer(&c.pending, nil), hpack.NewEncoder(&c.block)
	go func() { c.fail(c.serve(ctx)) }()
	go c.timeCalls(ctx)
	return c
}

// start takes the lock. It returns false if the connection has retired.
func (c *conn) start(call *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired {
		return false
	}
	call.framesBefore = c.frames
	c.waiting.Push(call)
	c.admit()
	return true
}

// admit sends the waiting calls that the node has room for. It ends none.
func (c *conn) admit() {
	for c.waiting.Len() > 0 && uint32(len(c.streams)) < c.maxStreams {
		if next := *c.waiting.At(0); len(next.request) > min(c.window, c.streamWindow) {
			break
		}
		if c.nextID > lastStreamID {
			go c.fail(errUsedUp)
			break
		}
		id, call := c.nextID, c.waiting.Pop()
		c.nextID += 2
		c.streams[id] = call
		c.window -= len(call.request)
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.headerBlock(call.path), EndHeaders: true, EndStream: call.request == nil})
		if call.request != nil {
			_ = c.framer.WriteData(id, true, call.request)
		}
		call.body = call.request[:0] // The answer takes its place.
	}
	c.flush()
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

// tryWriter is a socket that can write what it has room for without waiting. Any other is written by a goroutine.
type tryWriter interface{ TryWrite([]byte) int }

// flush sees to it that what is pending gets written. It never blocks: a node
// that has stopped reading must hold up neither the schedule nor its own answers.
func (c *conn) flush() {
	if c.writing || c.pending.Len() == 0 {
		return
	}
	if socket, ok := c.socket.(tryWriter); ok && c.stub.Gather == 0 {
		c.pending.Next(socket.TryWrite(c.pending.Bytes()))
	}
	if c.writing = c.pending.Len() > 0; c.writing {
		time.AfterFunc(c.stub.Gather, c.drain)
	}
}

// drain takes the lock, but does not hold it while it writes.
func (c *conn) drain() {
	c.mu.Lock()
	out := bytes.Clone(c.pending.Bytes())
	c.pending.Reset()
	c.mu.Unlock()
	if _, err := c.socket.Write(out); err != nil {
		c.fail(err)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = false
	c.flush()
}

// end finishes a stream's call, unless that has been given up.
func (c *conn) end(id uint32, err error) {
	if call := c.streams[id]; call != nil {
		delete(c.streams, id)
		c.finish(call, err)
	}
}

func (c *conn) finish(call *call, err error) {
	call.err = err
	c.finished = append(c.finished, call)
}

// unlock is for whoever may have finished a call. A caller is told without the lock, since it may start another.
func (c *conn) unlock() {
	finished, over := c.finished, c.retired && len(c.streams) == 0
	c.finished = nil
	c.mu.Unlock()
	if over {
		c.close()
	}
	for _, call := range finished {
		call.done(c.stub.outcome(call))
	}
}

// retire ends with an error all the calls but those that the node may yet answer.
func (c *conn) retire(lastServed uint32, err error) {
	c.retired = true
	for c.waiting.Len() > 0 {
		c.finish(c.waiting.Pop(), err)
	}
	for id := range c.streams {
		if id > lastServed {
			c.end(id, err)
		}
	}
}

// fail takes the lock, and ends the connection and every call on it.
func (c *conn) fail(err error) {
	c.mu.Lock()
	defer c.unlock()
	c.retire(0, err)
}

// sweepEvery is the precision of a time-out. A timer for each call would cost more than its frames do.
const sweepEvery = 500 * time.Millisecond

// timeCalls gives up the calls whose time is up, until the connection is closed.
func (c *conn) timeCalls(ctx context.Context) {
	for sweeps := time.Tick(sweepEvery); ; {
		select {
		case now := <-sweeps:
			c.mu.Lock()
			c.expire(now)
			c.unlock()
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) expire(now time.Time) {
	silent := false
	overdue := func(call *call) bool {
		if !now.After(call.deadline) {
			return false
		}
		silent = silent || call.framesBefore == c.frames
		return true
	}
	for c.waiting.Len() > 0 && overdue(*c.waiting.At(0)) {
		c.finish(c.waiting.Pop(), context.DeadlineExceeded)
	}
	for id, call := range c.streams {
		if overdue(call) {
			_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel)
			c.end(id, context.DeadlineExceeded)
		}
	}
	if silent {
		c.retire(0, errSilent) // A machine that has lost power may never reset it.
	}
	c.admit()
}
