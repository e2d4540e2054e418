package ledger

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// State is a checkpoint's state, or a fold of several. It may list every account of a shard, so it is read as a stream.
type State struct {
	Size int
	// Open returns a function that fills p with the next bytes, from the start.
	// If the state is damaged, that fails no later than when it would give the last byte.
	Open func() (read func(p []byte) error)
}

// StateOf returns the State of some bytes in memory.
func StateOf(b []byte) State {
	return State{len(b), func() func([]byte) error {
		rest := b
		return func(p []byte) error {
			rest = rest[copy(p, rest):]
			return nil
		}
	}}
}

// stateWindow is how much of a state is read at a time.
const stateWindow = 128 << 10

// stateReader parses a State through a window. Nothing that it gives can be trusted until close has returned nil.
type stateReader struct {
	read     func([]byte) error
	unread   int    // Beyond the window.
	window   []byte // Read, and yet to be parsed.
	reusable []byte // A buffer to which nothing points but the window and the present account.
	parser   wire.Reader
	err      error

	// See nextAccount.
	id         string
	value, raw []byte
}

func (s State) reader() *stateReader { return &stateReader{read: s.Open(), unread: s.Size} }

// left returns how many bytes have yet to be parsed.
func (s *stateReader) left() int { return len(s.window) + s.unread }

// parse calls item with more and more of what is left, until it succeeds. What it takes from r stays good.
func (s *stateReader) parse(item func(r *wire.Reader)) {
	for s.err == nil {
		s.parser = wire.NewReader(s.window)
		if item(&s.parser); s.parser.Err() == nil {
			s.window = s.parser.Rest()
			return
		}
		s.refill(nil)
	}
}

// nextAccount moves on to the next of the accounts with which a state ends. It overwrites the one before.
func (s *stateReader) nextAccount() bool {
	for s.err == nil && s.left() > 0 {
		r := wire.NewReader(s.window)
		if s.id, s.value = r.String(), r.Bytes(); r.Err() == nil && len(s.id) <= schema.MaxIDLength {
			s.raw, s.window = s.window[:len(s.window)-r.Len()], r.Rest()
			return true
		}
		s.refill(s.reusable)
		s.reusable = s.window
	}
	return false
}

// refill makes the window longer, in buf if that has room.
func (s *stateReader) refill(buf []byte) {
	if s.unread == 0 {
		s.fail()
		return
	}
	kept, size := len(s.window), min(max(stateWindow, 2*len(s.window)), s.left())
	if cap(buf) < size {
		buf = make([]byte, size)
	}
	buf = buf[:size]
	copy(buf, s.window)
	s.err = s.read(buf[kept:])
	s.window, s.unread = buf, s.unread-(size-kept)
}

// readRest makes all that is left the window, in buf, which has room for it.
func (s *stateReader) readRest(buf []byte) []byte {
	for s.err == nil && s.unread > 0 {
		s.refill(buf)
	}
	return s.window
}

// skipTo passes over all but the last so many bytes.
func (s *stateReader) skipTo(left int) {
	for s.err == nil && s.unread > left {
		s.window = nil
		s.refill(s.reusable)
		s.reusable = s.window
	}
	if s.err == nil {
		s.window = s.window[s.left()-left:]
	}
}

// fail is for bytes that make no sense. They are put down to the build that wrote them only if the disk has not damaged them since.
func (s *stateReader) fail() {
	if s.close() == nil {
		s.err = fmt.Errorf("%w: reading a checkpoint: %w", ErrBadIndex, wire.ErrMalformed)
	}
}

// close reads on to the end, and returns the first failure.
func (s *stateReader) close() error {
	s.skipTo(0)
	return s.err
}
