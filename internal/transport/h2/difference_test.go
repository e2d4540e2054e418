package h2

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing/synctest"

	"golang.org/x/net/http2"
)

// states is what our server knows of a connection's streams.
type states struct {
	last      uint32
	goingAway bool
	owed      map[uint32]int64 // By open stream: the bytes that its content-length has yet to get, or less than zero if it has none.
}

func (c *client) states() states {
	synctest.Wait()
	s := states{owed: map[uint32]int64{}}
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	for conn := range c.server.conns {
		conn.mu.Lock()
		s.last, s.goingAway = conn.lastStream, conn.goingAway
		for id, st := range conn.streams {
			s.owed[id] = st.head.length - st.received
		}
		conn.mu.Unlock()
	}
	return s
}

// difference is a frame that the two servers have answered differently.
type difference struct {
	http2.FrameHeader
	frame      http2.Frame // Nil if it cannot be parsed.
	lengths    []string    // The values of content-length in it.
	idle, open bool        // Its stream, before it.
	owed       int64
	goingAway  bool

	ours, theirs       string // On its stream.
	ourConn, theirConn string
	othersAlike        bool
}

func newDifference(sent []byte, pairs []string, before states, ours, theirs map[uint32]string) (d difference) {
	d.FrameHeader, _ = http2.ReadFrameHeader(bytes.NewReader(sent))
	d.frame, _ = http2.NewFramer(nil, bytes.NewReader(sent)).ReadFrame()
	for pair := range slices.Chunk(pairs, 2) {
		if pair[0] == "content-length" {
			d.lengths = append(d.lengths, pair[1])
		}
	}
	id := d.StreamID
	d.idle = id != 0 && (id > before.last || id%2 == 0)
	d.goingAway = before.goingAway
	d.owed, d.open = before.owed[id]
	d.ours, d.theirs, d.ourConn, d.theirConn = ours[id], theirs[id], ours[0], theirs[0]
	if d.ourConn == d.theirConn {
		d.ourConn, d.theirConn = "", ""
	}
	ours, theirs = maps.Clone(ours), maps.Clone(theirs)
	ours[id], theirs[id], ours[0], theirs[0] = "", "", "", ""
	d.othersAlike = maps.Equal(ours, theirs)
	return d
}

// allowedBy returns the section of RFC 9113 that asks for our answer, or allows it. journal/streams-that-were-reset.md argues each.
func (d *difference) allowedBy() (section string) {
	const protocolError, goAway = "PROTOCOL_ERROR", "GOAWAY PROTOCOL_ERROR"
	headers, closed := d.Type == http2.FrameHeaders, d.StreamID != 0 && !d.idle && !d.open
	malformed := d.ourConn == "" && strings.TrimPrefix(d.ours, ":status=400 ") == protocolError
	theyRefuse := d.theirs == protocolError || d.theirConn == goAway || strings.HasPrefix(d.theirs, ":status=400") || strings.HasPrefix(d.theirs, ":status=431")
	settings, _ := d.frame.(*http2.SettingsFrame)
	switch {
	case settings != nil && settings.HasDuplicates() && d.theirConn == goAway:
		return "6.5.3: settings apply in order"
	case settings != nil && d.ourConn == "GOAWAY FLOW_CONTROL_ERROR":
		return "6.9.2: a setting that overflows a window is an error at once"
	case !d.othersAlike:
		return ""
	case strings.HasPrefix(d.ourConn, "GOAWAY NO_ERROR") && strings.HasPrefix(d.theirConn, "GOAWAY NO_ERROR") && (d.StreamID == 0 || d.ours == d.theirs):
		return "6.8: a stream that was refused counts as the last"
	case closed && d.ours+d.ourConn == "":
		return "5.1: a frame for a closed stream is discarded"
	case closed && headers && (d.ourConn == "GOAWAY STREAM_CLOSED" || d.ourConn == goAway):
		return "5.1 and 5.1.1: a client may not begin a stream that it has ended, or passed over"
	case malformed && theyRefuse:
		return "8.1.1: a malformed request may be answered, and is then reset"
	case malformed && d.beliesLength():
		return "8.1.1: a body must have its stated length"
	case strings.HasPrefix(d.ours, ":status=431") && theyRefuse:
		return "10.5.1: too many fields get a 431"
	case headers && (d.open && d.ours == "STREAM_CLOSED" || d.idle && d.ours == "REFUSED_STREAM") && theyRefuse:
		return "5.4: of two errors, either may be reported"
	case d.idle && d.theirs == protocolError && d.ourConn == goAway:
		return "6.4: an idle stream may not be reset"
	case d.idle && d.goingAway && d.ours+d.ourConn == "":
		return "6.8: a stream that begins after a GOAWAY is ignored"
	case headers && d.frame == nil && d.theirs == protocolError && d.ours == "":
		return "6.2: too much padding ends the connection"
	case d.Type == http2.FramePriority && d.Length != 5 && strings.HasPrefix(d.theirConn, "GOAWAY"):
		return "6.3: a PRIORITY of the wrong size is an error of its stream"
	}
	return ""
}

func (d *difference) beliesLength() bool {
	ends := d.Flags.Has(http2.FlagDataEndStream) // HEADERS has the same bit.
	if data, ok := d.frame.(*http2.DataFrame); ok {
		return ends && d.owed > int64(len(data.Data()))
	}
	if d.open {
		return ends && d.owed > 0
	}
	return slices.ContainsFunc(d.lengths, func(n string) bool { return n != d.lengths[0] || n == "+4" || ends && n != "0" })
}

// mayReopen reports whether the library may have begun a stream a second time, in silence. It forgets one whose fields were invalid.
func (d *difference) mayReopen() bool { return d.Type == http2.FrameHeaders && !d.idle && !d.open }

// leavesThemAlike reports whether the comparison can go on: the stream is closed in both, and nothing else differs.
func (d *difference) leavesThemAlike() bool {
	return d.ourConn+d.theirConn == "" && (d.theirs == "PROTOCOL_ERROR" || d.theirs == "STREAM_CLOSED") && d.frame != nil && (!d.idle || d.ours != "")
}
