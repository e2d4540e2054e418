package h2

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// responseWriter is a stream as its handler writes it. It has no buffer of its own: a write
// returns once its bytes are among the connection's frames, so a client that does not read holds up its handler.
type responseWriter struct {
	stream *stream
	header http.Header

	begun     bool
	unsent    []Field  // The header as it was at WriteHeader, until it has been sent.
	untyped   bool     // It has no Content-Type.
	announced []string // The trailers that it names.
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun, w.untyped = true, true
	w.unsent = append(make([]Field, 0, len(w.header)+2), Field{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range w.header {
		switch name {
		case "Connection":
			if w.header.Get(name) == "close" {
				w.stream.conn.shutDown()
			}
			continue
		case "Date", "Transfer-Encoding":
			continue
		case "Content-Type", "Content-Encoding":
			w.untyped = false
		case "Trailer":
			w.announced = strings.Split(strings.Join(values, ","), ",")
		}
		w.unsent = AppendFields(w.unsent, name, values)
	}
}

// AppendFields appends one entry of an http.Header, less whatever HTTP/2 cannot carry.
func AppendFields(fields []Field, name string, values []string) []Field {
	if !httpguts.ValidHeaderFieldName(name) {
		return fields
	}
	for _, value := range values {
		if httpguts.ValidHeaderFieldValue(value) {
			fields = append(fields, Field{Name: strings.ToLower(name), Value: value})
		}
	}
	return fields
}

func (w *responseWriter) trailer() (fields []Field) {
	for _, name := range w.announced {
		name = strings.TrimSpace(name)
		fields = AppendFields(fields, name, w.header.Values(name))
	}
	for key, values := range w.header {
		if name, ok := strings.CutPrefix(key, http.TrailerPrefix); ok {
			fields = AppendFields(fields, name, values)
		}
	}
	return fields
}

func (w *responseWriter) Write(p []byte) (int, error) {
	if err := w.send(p, false); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *responseWriter) send(data []byte, last bool) error {
	w.WriteHeader(http.StatusOK)
	st, c := w.stream, w.stream.conn
	r := Response{Header: w.unsent, Body: data}
	w.unsent = nil
	if r.Header != nil && w.untyped && len(data) > 0 {
		r.Header = append(r.Header, Field{Name: "content-type", Value: http.DetectContentType(data)})
	}
	if st.head.Method == http.MethodHead {
		r.Body, last = nil, true
	} else if last {
		r.Trailer = w.trailer()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Header != nil {
		r.Header = append(r.Header, c.dateField(time.Now()))
	}
	st.send(&r, last)
	for len(st.unsent) > 0 && st.closed == nil {
		st.handler.changed.Wait()
	}
	st.unsent = nil
	if st.closed == errAnswered {
		return nil
	}
	return st.closed
}

// The rest is for http.Flusher and http.ResponseController. Any goroutine may set a deadline.

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error { return w.send(nil, false) }

func (w *responseWriter) SetReadDeadline(at time.Time) error {
	w.stream.conn.mu.Lock()
	defer w.stream.conn.mu.Unlock()
	w.stream.setReadDeadline(at)
	return nil
}

func (w *responseWriter) SetWriteDeadline(at time.Time) error {
	w.stream.conn.mu.Lock()
	defer w.stream.conn.mu.Unlock()
	w.stream.setWriteDeadline(at)
	return nil
}

// ChargeBodyTo has the payer hold whatever of the request's body is unread, now and from now on. Call it at most once.
func (w *responseWriter) ChargeBodyTo(payer Payer) {
	st := w.stream
	st.conn.mu.Lock()
	defer st.conn.mu.Unlock()
	st.payer = payer
	st.charge(st.unreadBytes())
}

// AllowPauses lets the client stop reading its socket for so long. A proxy holds a stream back in that way, and not by
// HTTP/2's windows, so it then takes no write and answers no ping. That lasts for the connection's
// life, since the end of the stream may wait in the kernel's buffers long after it has closed here.
func (w *responseWriter) AllowPauses(longest time.Duration) {
	c := w.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	c.longestPause.Store(max(c.longestPause.Load(), int64(longest)))
}

// Ping shows the client that this server lives, unless the stream has ended or other frames wait to leave. Any goroutine may call it.
func (w *responseWriter) Ping() {
	c := w.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.stream.closed == nil && c.backlog() == 0 {
		c.sent(c.framer.WritePing(false, [8]byte{}))
	}
}
