package h2

import (
	"context"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// handler is what a stream needs when an http.Handler serves it. The connection's mu guards it.
type handler struct {
	changed                         sync.Cond // Something has arrived or left, or the stream has closed.
	cancel                          context.CancelFunc
	readTimer, writeTimer, endTimer *time.Timer
}

func (st *stream) startHandler() {
	c := st.conn
	st.endCall()
	ctx, cancel := context.WithCancel(c.ctx)
	st.handler = &handler{changed: sync.Cond{L: &c.mu}, cancel: cancel}
	st.setReadDeadline(st.since.Add(c.limits.ReadTimeout))
	st.setWriteDeadline(st.since.Add(c.limits.WriteTimeout))
	c.handlers++
	c.unawaited++
	go st.runHandler(ctx)
}

func (st *stream) runHandler(ctx context.Context) {
	c := st.conn
	r := st.head.request()
	st.head.Fields, st.head.Note = nil, nil
	r.Body, r.RemoteAddr = body{st}, c.socket.RemoteAddr().String()
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			c.logPanic(cause)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.handlers--
		if st.closed == nil {
			c.reset(st.id, http2.ErrCodeInternal, errReset)
		}
	}()
	w := &responseWriter{stream: st, header: http.Header{}}
	c.server.Handler.ServeHTTP(w, r.WithContext(ctx))
	st.awaitRequest()
	_ = w.send(nil, true) // It fails if the client has gone.
}

// awaitRequest holds back the end of an answer that has overtaken its request, as a refusal does. The rest is usually just behind. To end
// the answer now would reset the stream, and whether a fault in that rest was reported (RFC 9113, 8.1.1) would be a matter of luck.
//
// Only one stream of a connection waits at a time, since its user no longer counts it.
func (st *stream) awaitRequest() {
	c := st.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if st.bodyEnded || c.holdsAnEnd {
		return
	}
	st.dropBody(errAnswered)
	expired := false
	st.setDeadline(&st.handler.endTimer, st.since.Add(c.limits.EarlyEndWait), func() {
		expired = true
		st.wakeHandler()
	})
	for c.holdsAnEnd = true; !expired && !st.bodyEnded && st.closed == nil; {
		st.handler.changed.Wait()
	}
	c.holdsAnEnd = false
}

func (st *stream) wakeHandler() {
	if st.handler != nil {
		st.handler.changed.Broadcast()
	}
}

func (h *handler) stop() {
	h.cancel()
	stopTimer(&h.readTimer)
	stopTimer(&h.writeTimer)
	stopTimer(&h.endTimer)
}

func stopTimer(timer **time.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}

// setDeadline calls expire at a time, under mu, unless it is set again or the stream closes first.
func (st *stream) setDeadline(timer **time.Timer, at time.Time, expire func()) {
	stopTimer(timer)
	if at.IsZero() || st.closed != nil {
		return
	}
	left := time.Until(at)
	if left <= 0 {
		expire()
		return
	}
	var this *time.Timer
	this = time.AfterFunc(left, func() {
		st.conn.mu.Lock()
		defer st.conn.mu.Unlock()
		if *timer == this {
			expire()
		}
	})
	*timer = this
}

func (st *stream) setReadDeadline(at time.Time) {
	st.setDeadline(&st.handler.readTimer, at, func() {
		if st.bodyErr == nil {
			st.bodyErr = os.ErrDeadlineExceeded
			st.wakeHandler()
		}
	})
}

func (st *stream) setWriteDeadline(at time.Time) {
	st.setDeadline(&st.handler.writeTimer, at, func() { st.conn.reset(st.id, http2.ErrCodeInternal, os.ErrDeadlineExceeded) })
}

// body is a request's, as its handler reads it.
type body struct{ *stream }

func (b body) Read(p []byte) (int, error) {
	b.conn.mu.Lock()
	defer b.conn.mu.Unlock()
	if b.head.expectsContinue && !b.headersSent {
		b.sendStatus(http.StatusContinue, false)
	}
	for len(b.unread) == 0 {
		if b.bodyErr != nil {
			return 0, b.bodyErr
		}
		b.handler.changed.Wait()
	}
	n, _ := b.unread.Read(p) // Its only error says that it is now empty.
	b.consumed(n)
	return n, nil
}

func (b body) Close() error {
	b.conn.mu.Lock()
	defer b.conn.mu.Unlock()
	b.dropBody(http.ErrBodyReadAfterClose)
	return nil
}
