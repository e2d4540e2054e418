package h2

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
)

// The backlog is the frames that wait for the writer, in bytes. Headers and control frames always
// join it, since they are smaller than the streams that would otherwise have to wait with them.
const (
	handlerBacklog = 16 << 10 // Handlers' data fills it this far, which is one record of TLS.
	callBacklog    = 24 << 10 // Calls' answers fill it further, so that a download cannot keep them out.
	maxBacklog     = 32 << 10 // Beyond this the reader waits.
)

// pongWithin is how long the answer to a ping may wait for the answer to a call. See answerPing.
const pongWithin = 100 * time.Millisecond

// output is the sending half of a connection. The connection's mu guards all but ready.
type output struct {
	frames  *bytes.Buffer // The backlog. Nil while it is empty, so that an idle connection has no buffer.
	wake    chan struct{}
	drained sync.Cond   // The writer has taken the backlog,
	writing atomic.Bool // and has yet to write it.

	window, initialWindow int64
	stalled               list.List // Streams that wait for window, or for room in the backlog.

	readyMu sync.Mutex
	ready   list.List // Calls that have an answer.

	encoder    fieldEncoder
	date       string
	dateSecond int64

	pong      [8]byte
	owesPong  bool
	pongTimer *time.Timer
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *conn) initOutput() {
	c.wake, c.drained.L = make(chan struct{}, 1), &c.mu
	c.window, c.initialWindow = defaultWindow, defaultWindow
	c.encoder.init()
	c.pongTimer = time.AfterFunc(pongWithin, c.wakeWriter)
	c.pongTimer.Stop()
}

// Write adds to the backlog, and never fails.
func (o *output) Write(p []byte) (int, error) { return o.buffer().Write(p) }

func (o *output) buffer() *bytes.Buffer {
	if o.frames == nil {
		o.frames = buffers.Get().(*bytes.Buffer)
		o.wakeWriter()
	}
	return o.frames
}

func (o *output) backlog() int {
	if o.frames == nil {
		return 0
	}
	return o.frames.Len()
}

func (o *output) wakeWriter() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// sent takes the result of encoding into memory, which fails only if we asked for an illegal frame.
func (o *output) sent(err error) {
	if err != nil {
		invariant.Fail("encode an HTTP/2 frame: %v", err)
	}
}

// write is the connection's writer. Whatever gathers during one write leaves in the next.
func (c *conn) write() {
	defer c.closeAfter()
	for range c.wake {
		frames, open := c.takeBacklog()
		if !open {
			return
		}
		if frames == nil {
			continue
		}
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.orPause(c.limits.SendTimeout))) // If this fails, so does the write.
		if _, err := frames.WriteTo(c.socket); err != nil {
			return
		}
		c.writing.Store(false)
		if frames.Cap() <= maxBacklog {
			buffers.Put(frames)
		}
	}
}

func (c *conn) takeBacklog() (frames *bytes.Buffer, open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resumeStalled()
	c.answerCalls()
	if c.frames != nil || time.Since(c.pingedUsAt) >= pongWithin {
		c.sendPong()
	}
	if c.stalled.Len() > 0 && c.window > 0 {
		c.wakeWriter()
	}
	frames, c.frames = c.frames, nil
	c.writing.Store(frames != nil)
	c.drained.Signal()
	return frames, !c.closed
}

// answerPing lets the answer share a write with that of a call, if one is due. gRPC's libraries ping whenever
// data arrives and no ping is out, to measure the path. On a quiet connection that would double the
// reads and the writes. An answer that comes after the data saves the write, and every other ping.
func (c *conn) answerPing(data [8]byte) {
	c.sendPong()
	c.pong, c.owesPong, c.pingedUsAt = data, true, c.heardAt
	if c.calls == 0 {
		c.sendPong()
	} else {
		c.pongTimer.Reset(pongWithin)
	}
}

func (c *conn) sendPong() {
	if c.owesPong {
		c.owesPong = false
		c.pongTimer.Stop()
		c.sent(c.framer.WritePing(true, c.pong))
	}
}

// send begins the next part of an answer. The stream keeps r's body and trailer until it has sent them.
func (st *stream) send(r *Response, last bool) {
	if st.closed != nil {
		return
	}
	if len(r.Header) > 0 {
		st.headersSent, st.answering = true, r.Header[0].Value != "100"
		nothingElse := last && len(r.Body)+len(r.Trailer) == 0
		if st.sendFields(r.Header, nothingElse); nothingElse {
			return
		}
	}
	st.unsent, st.trailer, st.last = r.Body, r.Trailer, last
	if len(st.unsent) > 0 {
		st.resume()
	} else if last {
		st.sendData(0)
	}
}

func (st *stream) window() int64 { return st.conn.initialWindow + st.credit }

// resume sends as much as the windows and the backlog allow. A stream that is stalled keeps its place.
func (st *stream) resume() {
	c, limit := st.conn, handlerBacklog
	if st.call != nil {
		limit = callBacklog
	}
	for len(st.unsent) > 0 && st.window() > 0 && st.stalled == nil {
		room := min(int64(limit-c.backlog()-frameHeaderBytes), c.window)
		if room <= 0 {
			st.stalled = c.stalled.PushBack(st)
			return
		}
		st.sendData(int(min(room, st.window(), defaultFrameBytes, int64(len(st.unsent)))))
	}
}

// resumeStalled has the streams take turns: one that cannot finish goes to the back.
func (c *conn) resumeStalled() {
	for c.stalled.Len() > 0 && c.window > 0 && c.backlog()+frameHeaderBytes < handlerBacklog {
		st := c.stalled.Front().Value.(*stream)
		st.unstall()
		st.resume()
	}
}

func (st *stream) unstall() {
	if st.stalled != nil {
		st.conn.stalled.Remove(st.stalled)
		st.stalled = nil
	}
}

// sendData sends the next n bytes, and ends the stream if they are its last.
func (st *stream) sendData(n int) {
	c, data := st.conn, st.unsent[:n]
	st.unsent = st.unsent[n:]
	st.credit -= int64(n)
	c.window -= int64(n)
	switch {
	case len(st.unsent) > 0:
		c.writeData(st.id, data, 0)
	case !st.last:
		c.writeData(st.id, data, 0)
		st.wakeHandler()
	case len(st.trailer) == 0:
		c.writeData(st.id, data, http2.FlagDataEndStream)
		st.finish()
	default:
		if n > 0 {
			c.writeData(st.id, data, 0)
		}
		st.sendFields(st.trailer, true)
	}
}

// writeData does without the Framer, which would copy the data through a buffer that it then keeps.
func (o *output) writeData(id uint32, data []byte, flags http2.Flags) {
	var header [frameHeaderBytes]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(data))<<8|uint32(http2.FrameData))
	header[4] = byte(flags)
	binary.BigEndian.PutUint32(header[5:], id)
	o.buffer().Write(header[:])
	o.buffer().Write(data)
}

func (st *stream) sendFields(fields []Field, end bool) {
	c, encoded := st.conn, &st.conn.encoder.encoded
	for _, field := range fields {
		c.sent(c.encoder.write(field))
	}
	first := encoded.Next(defaultFrameBytes)
	c.sent(c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: st.id, BlockFragment: first, EndStream: end, EndHeaders: encoded.Len() == 0}))
	for encoded.Len() > 0 {
		next := encoded.Next(defaultFrameBytes)
		c.sent(c.framer.WriteContinuation(st.id, encoded.Len() == 0, next))
	}
	encoded.Reset()
	if end {
		st.finish()
	}
}

// finish closes a stream whose answer is complete, and tells a client that is still sending to stop.
func (st *stream) finish() {
	if st.bodyEnded {
		st.close(errAnswered)
	} else {
		st.conn.reset(st.id, http2.ErrCodeNo, errAnswered)
	}
}
