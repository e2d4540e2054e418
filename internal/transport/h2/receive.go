package h2

import (
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// Everything here runs on the reader, under mu. Where RFC 9113 leaves a choice, it does what spares
// the connection's other streams, and otherwise as x/net's server does.

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)

	maxSettings = 100 // In one frame.
)

func streamError(id uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: id, Code: code}
}

func (c *conn) receive(frame http2.Frame) error {
	header := frame.Header()
	if !c.sawSettings && header.Type != http2.FrameSettings {
		return errProtocol
	}
	c.sawSettings = true
	if c.tooLate(header.StreamID) {
		if header.Type == http2.FrameData {
			return c.dropData(header, nil)
		}
		return nil
	}

	switch f := frame.(type) {
	case *headerBlock:
		return c.receiveHeaders(f)
	case *http2.DataFrame:
		return c.receiveData(f)
	case *http2.WindowUpdateFrame:
		return c.receiveWindow(f)
	case *http2.SettingsFrame:
		return c.receiveSettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			c.answerPing(f.Data)
		}
	case *http2.RSTStreamFrame:
		if c.neverBegun(f.StreamID) {
			return errProtocol
		}
		if st := c.streams[f.StreamID]; st != nil {
			st.close(errReset)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return streamError(f.StreamID, http2.ErrCodeProtocol)
		}
	case *http2.GoAwayFrame:
		c.goAway(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *conn) receiveHeaders(f *headerBlock) error {
	switch id := f.StreamID; {
	case id <= c.lastStream && c.streams[id] != nil:
		return c.streams[id].receiveTrailers(f)
	case id%2 == 0, c.skipped.has(id):
		return errProtocol
	case id > c.lastStream:
		c.begin(f)
	case c.endedStreams.take(id):
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	}
	return nil
}

// begin takes a request. Whatever is wrong with it, its stream has been begun, and more of it may follow.
func (c *conn) begin(f *headerBlock) {
	id := f.StreamID
	if id > c.lastStream+2 {
		c.skipped = gap{c.lastStream, id}
	}
	c.lastStream = id

	full := len(c.streams) >= c.limits.Streams
	// A client that resets each request at once has no stream open, but its handlers may still be at work.
	outrun := c.handlers >= 2*c.limits.Streams
	switch {
	case full && c.acked:
		c.reset(id, http2.ErrCodeProtocol, errReset)
		return
	case full, outrun:
		c.reset(id, http2.ErrCodeRefusedStream, errReset)
		return
	}

	st := spareStreams.Get().(*stream)
	*st = stream{conn: c, id: id, since: c.heardAt, inflow: inflow{room: c.limits.Window}}
	c.streams[id], c.newest = st, st
	switch {
	case f.invalid, f.HasPriority() && f.Priority.StreamDep == id, !c.parseHead(f, &st.head):
		st.refuseMalformed()
		return
	case f.StreamEnded():
		st.deliver(nil, true)
	}
	if f.Truncated {
		st.sendStatus(http.StatusRequestHeaderFieldsTooLarge, true)
	} else if !st.offer() {
		st.startHandler()
	}
}

// refuseMalformed answers before it resets, as RFC 9113 (8.1.1) allows. A proxy takes a
// reset with no answer for a failure of the server, and sends other clients' calls elsewhere, or nowhere.
func (st *stream) refuseMalformed() {
	if !st.answering {
		st.sendStatus(http.StatusBadRequest, false)
	}
	st.conn.reset(st.id, http2.ErrCodeProtocol, errReset)
}

// sendStatus sends a status alone, which needs no room in any window.
func (st *stream) sendStatus(status int, last bool) {
	st.send(&Response{Header: []Field{{Name: ":status", Value: strconv.Itoa(status)}}}, last)
}

func (st *stream) receiveTrailers(f *headerBlock) error {
	outOfPlace := func(field Field) bool {
		return field.IsPseudo() || st.head.announcesTrailers && !httpguts.ValidTrailerHeader(field.Name)
	}
	switch {
	case st.bodyEnded:
		return streamError(st.id, http2.ErrCodeStreamClosed)
	case f.invalid, !f.StreamEnded(), slices.ContainsFunc(f.Fields, outOfPlace), st.beliesLength(0, true):
		st.refuseMalformed()
	default:
		st.deliver(nil, true)
	}
	return nil
}

func (c *conn) receiveData(f *http2.DataFrame) error {
	id, size, data := f.StreamID, int(f.Length), f.Data()
	st := c.newest
	if st == nil || st.id != id {
		st = c.streams[id]
	}
	switch {
	case c.neverBegun(id):
		return errProtocol
	case st == nil:
		if c.endedStreams.take(id) {
			c.reset(id, http2.ErrCodeStreamClosed, errReset)
		}
		return c.dropData(f.FrameHeader, nil)
	case st.bodyEnded:
		return c.dropData(f.FrameHeader, streamError(id, http2.ErrCodeStreamClosed))
	case st.beliesLength(len(data), f.StreamEnded()):
		st.refuseMalformed()
		return c.dropData(f.FrameHeader, nil)
	case size > min(c.inflow.room, st.inflow.room):
		return c.dropData(f.FrameHeader, streamError(id, http2.ErrCodeFlowControl))
	}
	c.inflow.room -= size
	st.inflow.room -= size
	st.consumed(size - len(data)) // Padding.
	st.deliver(data, f.StreamEnded())
	return nil
}

// dropData returns why, if the frame fitted the connection's window. The client has counted it there, so we must too.
func (c *conn) dropData(f http2.FrameHeader, why error) error {
	size := int(f.Length)
	if size > c.inflow.room {
		return streamError(f.StreamID, http2.ErrCodeFlowControl)
	}
	c.inflow.room -= size
	c.consumed(size)
	return why
}

func (c *conn) receiveWindow(f *http2.WindowUpdateFrame) error {
	id, more := f.StreamID, int64(f.Increment)
	switch st := c.streams[id]; {
	case id == 0:
		if c.window += more; c.window > maxWindow {
			return errFlowControl
		}
		c.resumeStalled()
	case c.neverBegun(id):
		return errProtocol
	case st != nil:
		if st.credit += more; st.window() > maxWindow {
			return streamError(id, http2.ErrCodeFlowControl)
		}
		st.resume()
	}
	return nil
}

func (c *conn) receiveSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		if c.acked { // We send settings only once.
			return errProtocol
		}
		c.acked = true
		return nil
	}
	if f.NumSettings() > maxSettings {
		return errProtocol
	}
	before := c.initialWindow
	if err := f.ForeachSetting(c.set); err != nil {
		return err
	}
	if c.initialWindow <= before {
		c.sent(c.framer.WriteSettingsAck())
		return nil
	}
	for _, st := range c.streams {
		if st.window() > maxWindow {
			return errFlowControl
		}
	}
	c.sent(c.framer.WriteSettingsAck())
	for _, st := range c.streams {
		st.resume()
	}
	return nil
}

// set ignores the size of frames, since none of ours is larger than every client must accept.
func (c *conn) set(s http2.Setting) error {
	switch s.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.setTableSize(s.Val)
	case http2.SettingInitialWindowSize:
		c.initialWindow = int64(s.Val)
	case http2.SettingNoRFC7540Priorities:
		if s.Val > 1 {
			return errProtocol
		}
	}
	return s.Valid()
}
