package h2

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"time"
)

// MaxCallBytes bounds the body of a Call.
const MaxCallBytes = 1 << 10

// Call is a small request that is served without a goroutine. Whatever turns out unusual about it, such
// as a body that is long, slow or cut short, sends it to the Handler after all, which sees it from its start.
type Call interface {
	// Start is called by the connection's reader with the whole body, which it must not keep. If it
	// returns true, Reply.Ready must be called once, then or later. If false, the Handler gets the request.
	Start(body []byte) bool
	// Respond is called by the connection's writer after Ready, unless the stream has closed. It appends to r.
	Respond(r *Response)
	// End is called once, when the connection holds nothing more for the call. If the
	// client resets it, that may be during Respond. End must not block, or use the connection.
	// why is os.ErrDeadlineExceeded if the client left the answer unread.
	End(why error)
}

// Response is an answer, or a part of one. Header begins with ":status".
type Response struct {
	Header  []Field
	Body    []byte
	Trailer []Field
}

// Reply is how a Call says that it has an answer.
type Reply struct{ stream *stream }

// Ready may be called from any goroutine, once. It never waits for the connection, and encodes nothing.
func (r Reply) Ready() {
	st, c := r.stream, r.stream.conn
	c.readyMu.Lock()
	if !st.abandoned {
		st.ready = c.ready.PushBack(st)
	}
	c.readyMu.Unlock()
	c.wakeWriter()
}

// phase is how far a Call has come.
type phase uint8

const (
	arriving phase = iota
	started
	answering
)

// offer reports whether the session takes the request as a Call.
func (st *stream) offer() bool {
	c := st.conn
	if st.bodyEnded || st.head.expectsContinue || st.head.length > MaxCallBytes {
		return false
	}
	var call Call
	c.unlocked(func() { call = c.session.Offer(&st.head, Reply{st}) })
	if call == nil {
		return false
	}
	st.call = call
	c.calls++
	c.reviewBy(st.since.Add(c.limits.reviewCallsEvery()))
	return true
}

// startCall takes the last piece of the body, and reports whether the call has started.
func (st *stream) startCall(body []byte) (ok bool) {
	if st.received > MaxCallBytes {
		return false
	}
	c, call, earlier := st.conn, st.call, st.unread
	if len(earlier) > 0 { // See buffer: there is only one piece.
		body = append(earlier[0], body...)
	}
	st.phase, st.unread, st.starting = started, nil, true
	c.unlocked(func() { ok = call.Start(body) })
	st.starting = false
	if ok {
		st.head.Fields, st.head.Note = nil, nil
		c.consumed(len(body))
	} else {
		st.unread = earlier
	}
	return ok
}

func (st *stream) endCall() {
	c := st.conn
	if st.call == nil {
		return
	}
	st.call.End(st.closed)
	st.call = nil
	c.calls--

	// Otherwise a client could pile up calls that it has reset, behind a write that it does not read.
	c.readyMu.Lock()
	defer c.readyMu.Unlock()
	st.abandoned = true
	if st.ready != nil {
		c.ready.Remove(st.ready) // This does nothing if the writer has taken it.
	}
}

// spareStreams spares most calls some fresh memory, which is never in the processor's cache.
var spareStreams = sync.Pool{New: func() any { return new(stream) }}

var responses = sync.Pool{New: func() any { return new(Response) }}

// answerCalls has the writer add the answers that are ready, for as long as there is room.
func (c *conn) answerCalls() {
	for c.backlog() < callBacklog {
		st := c.nextReady()
		if st == nil {
			return
		}
		st.answerCall()
	}
	c.wakeWriter()
}

func (c *conn) nextReady() *stream {
	c.readyMu.Lock()
	defer c.readyMu.Unlock()
	if c.ready.Len() == 0 {
		return nil
	}
	return c.ready.Remove(c.ready.Front()).(*stream)
}

func (st *stream) answerCall() {
	c, call, r := st.conn, st.call, responses.Get().(*Response)
	defer responses.Put(r)
	*r = Response{r.Header[:0], r.Body[:0], r.Trailer[:0]}
	c.unlocked(func() { call.Respond(r) })
	st.phase, st.since = answering, time.Now()
	r.Header = append(r.Header, c.dateField(st.since))
	st.send(r, true)
	if st.closed == nil { // The rest must wait, and r is about to be reused.
		st.unsent, st.trailer = bytes.Clone(st.unsent), slices.Clone(st.trailer)
	} else if st.closed == errAnswered && !st.starting { // Its Reply has been used, and the reader has moved on, so nobody else has it.
		spareStreams.Put(st)
	}
}

func (c *conn) dateField(now time.Time) Field {
	if second := now.Unix(); second != c.dateSecond {
		c.date, c.dateSecond = now.UTC().Format(http.TimeFormat), second
	}
	return Field{Name: "date", Value: c.date}
}
