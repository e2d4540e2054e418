package gateway

import (
	"bytes"
	"net/http"
	"sync"
)

// wholeMessages holds what a stream writes until it flushes. Connect writes a
// message's prefix and its body apart, and net/http would then cut the message in
// two at 4 KiB, and spend a frame and a system call on each part.
type wholeMessages struct {
	http.ResponseWriter
	held *bytes.Buffer // Nil between messages, so that an idle stream holds nothing.
	err  error         // Of an earlier write. Flush has no way to tell.
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (w *wholeMessages) Write(b []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	if w.held == nil {
		w.held = messageBuffers.Get().(*bytes.Buffer)
	}
	return w.held.Write(b)
}

// Flush implements http.Flusher.
func (w *wholeMessages) Flush() {
	if w.release(); w.err == nil {
		w.err = http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *wholeMessages) release() {
	if w.held == nil {
		return
	}
	// After a failed write net/http may still be reading the bytes.
	if _, w.err = w.held.WriteTo(w.ResponseWriter); w.err == nil {
		messageBuffers.Put(w.held)
	}
	w.held = nil
}
