package h2

import (
	"bytes"
	"container/list"
	"errors"
	"io"
	"net"
	"time"
)

var (
	errReset        = errors.New("the HTTP/2 stream was reset")
	errDisconnected = errors.New("the HTTP/2 connection has ended")
	errAnswered     = errors.New("the HTTP/2 stream has been answered")
)

// stream is one request and its answer, guarded by its connection's mu. Once its
// head has been judged, it has either a call or a handler, and it may pass from the first to the second.
type stream struct {
	conn   *conn
	id     uint32
	head   Head
	since  time.Time // When it began, or when a call's answer began to wait for the client.
	closed error     // Why, once it is.

	call     Call
	phase    phase
	starting bool // The reader is in the call's Start.
	handler  *handler

	// The connection's readyMu guards these two.
	ready     *list.Element // Its place among the calls that have an answer.
	abandoned bool

	inflow    inflow
	received  int64
	unread    net.Buffers
	bodyEnded bool
	payer     Payer // Nil unless its handler has named one.
	paid      int   // How much of unread the payer holds, in place of the connection's window.
	bodyErr   error // What a reader gets after unread. Once it is set, whatever else arrives is dropped.

	headersSent bool  // Some have, if only a 100 Continue.
	answering   bool  // The headers of its answer have been sent.
	credit      int64 // The client's window, less its initial size.
	unsent      []byte
	trailer     []Field
	last        bool          // The stream ends after unsent and trailer.
	stalled     *list.Element // Its place among those that wait for the connection, or nil.
}

// beliesLength reports whether n more bytes, which may be the last, make the body other than its head said (RFC 9113, 8.1.1).
func (st *stream) beliesLength(n int, end bool) bool {
	said, got := st.head.length, st.received+int64(n)
	return said >= 0 && (got > said || end && got < said)
}

// deliver takes the next part of the body. It does not keep data.
func (st *stream) deliver(data []byte, end bool) {
	st.received += int64(len(data))
	st.bodyEnded = end
	if st.call != nil && end && st.startCall(data) {
		return
	}
	if st.bodyErr != nil {
		st.conn.consumed(len(data))
		st.wakeHandler()
		return
	}
	st.buffer(data)
	st.charge(len(data))
	if end {
		st.bodyErr = io.EOF
	}
	if st.call != nil && (end || st.received > MaxCallBytes) {
		st.startHandler()
	}
	st.wakeHandler()
}

// buffer joins small pieces, so that a body takes little more memory than its size, however it is cut.
func (st *stream) buffer(data []byte) {
	if last := len(st.unread) - 1; last >= 0 && len(st.unread[last])+len(data) <= MaxCallBytes {
		st.unread[last] = append(st.unread[last], data...)
	} else if len(data) > 0 {
		st.unread = append(st.unread, bytes.Clone(data))
	}
}

func (st *stream) unreadBytes() (n int) {
	for _, piece := range st.unread {
		n += len(piece)
	}
	return n
}

// charge moves n unread bytes from the connection's window to the stream's payer, if that has room. The stream's own
// window still bounds them. So a handler may stop reading, and the connection's other requests can still arrive.
func (st *stream) charge(n int) {
	if st.payer != nil && st.payer.Take(n) {
		st.paid += n
		st.conn.consumed(n)
	}
}

// release gives back the room that n bytes of the body took.
func (st *stream) release(n int) {
	repaid := min(n, st.paid)
	if repaid > 0 {
		st.paid -= repaid
		st.payer.Release(repaid)
	}
	st.conn.consumed(n - repaid)
}

// dropBody gives back the room that the body took.
func (st *stream) dropBody(why error) {
	st.release(st.unreadBytes())
	if len(st.unread) > 0 || st.bodyErr == nil {
		st.unread, st.bodyErr = nil, why
	}
	st.wakeHandler()
}

func (st *stream) close(why error) {
	c := st.conn
	if delete(c.streams, st.id); c.newest == st {
		c.newest = nil
	}
	c.endedStreams.add(st.id)
	st.closed = why
	st.unstall()
	st.dropBody(why)
	st.endCall()
	if st.handler != nil {
		st.handler.stop()
	}
	if len(c.streams) == 0 {
		c.usedAt = time.Now()
		c.lingerIfDone()
	}
}

// inflow is our side of a window.
type inflow struct {
	room int // What the client may still send.
	owed int // What has been consumed, and not yet granted again.
}

// consume returns how much to grant now. Grants are saved up, but never while the client is short of room.
func (f *inflow) consume(n int) (grant int) {
	if f.owed += n; f.owed < f.room/8 {
		return 0
	}
	grant, f.owed = f.owed, 0
	f.room += grant
	return grant
}

func (c *conn) consumed(n int) { c.grant(0, c.inflow.consume(n)) }

func (st *stream) consumed(n int) {
	st.release(n)
	if !st.bodyEnded && st.closed == nil {
		st.conn.grant(st.id, st.inflow.consume(n))
	}
}

func (c *conn) grant(id uint32, n int) {
	if n > 0 {
		c.sent(c.framer.WriteWindowUpdate(id, uint32(n)))
	}
}
