package h2

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// headerBlock is a HEADERS frame and its CONTINUATIONs, decoded.
//
// The Framer could do this, but it ends the connection if a CONTINUATION follows a field that is invalid, or one
// too many. A proxy passes such fields on from any caller, over a connection that others share. So every block is
// decoded to its end, which keeps the table of headers right, and its faults are left to its stream.
type headerBlock struct {
	http2.MetaHeadersFrame
	invalid bool // Some field makes the message malformed (RFC 9113, 8.2.1 and 8.3).
	room    int  // For more fields, as SETTINGS_MAX_HEADER_LIST_SIZE counts them.

	mayRepeat bool    // It is of the kind that can be remembered.
	repeats   *repeat // Nil unless it was, and so has not been decoded again.
}

// usualFields is room for those of most requests.
const usualFields = 12

// readBlock reads the rest of the block that a frame begins. The result is good until the next.
func (c *conn) readBlock(first *http2.HeadersFrame) (http2.Frame, error) {
	c.block = headerBlock{room: c.limits.headerListBytes()}
	c.block.HeadersFrame = first
	fragment, last := first.HeaderBlockFragment(), first.HeadersEnded()
	if !last || !onlyIndexes(fragment) {
		c.repeats = repeats{}
	} else if len(fragment) <= maxRepeatFields && !first.StreamEnded() { // What a head means depends on whether a body follows.
		if known := c.repeats.find(fragment); known != nil {
			c.block.repeats, c.block.Fields = known, known.fields
			return &c.block, nil
		}
		c.block.mayRepeat = true
	}
	c.block.Fields = make([]Field, 0, min(len(fragment), usualFields))
	for {
		if _, err := c.decoder.Write(fragment); err != nil || last && c.decoder.Close() != nil {
			return nil, http2.ConnectionError(http2.ErrCodeCompression)
		}
		if last {
			return &c.block, nil
		}
		frame, err := c.framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		next := frame.(*http2.ContinuationFrame) // The Framer lets nothing else follow.
		fragment, last = next.HeaderBlockFragment(), next.HeadersEnded()
	}
}

// add takes each field from the decoder.
func (b *headerBlock) add(field Field) {
	switch {
	case b.invalid, b.Truncated:
	case !b.admits(field):
		b.invalid = true
	case int(field.Size()) > b.room:
		b.Truncated = true
	default:
		b.room -= int(field.Size())
		b.Fields = append(b.Fields, field)
	}
}

// admits reports whether a request may have this field next.
func (b *headerBlock) admits(field Field) bool {
	if !httpguts.ValidHeaderFieldValue(field.Value) {
		return false
	}
	switch field.Name {
	case ":method", ":scheme", ":authority", ":path", ":protocol":
		excludes := func(earlier Field) bool { return !earlier.IsPseudo() || earlier.Name == field.Name }
		return !slices.ContainsFunc(b.Fields, excludes)
	}
	return httpguts.ValidHeaderFieldName(field.Name) && field.Name == strings.ToLower(field.Name)
}

// arrival is a block of headers while it is read. A client could stall there, or send empty CONTINUATIONs for ever.
type arrival struct {
	open, timed bool
	bytes       int
}

// source is the connection as the Framer reads it. It bounds a block of headers.
type source conn

func (s *source) Read(p []byte) (int, error) {
	a := &s.arrival
	if !a.open {
		return s.in.Read(p)
	}
	const longestCode = 4 // The bytes that Huffman's code may take for one.
	if a.bytes > longestCode*s.limits.headerListBytes()+s.limits.FrameBytes {
		return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if a.bytes > 0 {
		(*conn)(s).pay(1)
	}
	if !a.timed && s.in.Buffered() == 0 {
		a.timed = true
		_ = s.socket.SetReadDeadline(time.Now().Add(s.limits.HeaderTimeout)) // If this fails, so does the read.
	}
	n, err := s.in.Read(p)
	a.bytes += n
	return n, err
}

func (c *conn) endArrival() {
	if c.arrival.timed {
		_ = c.socket.SetReadDeadline(time.Time{}) // If this fails, so does the next read.
	}
	c.arrival = arrival{}
}
