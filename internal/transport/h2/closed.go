package h2

import "golang.org/x/net/http2"

// A client cannot know that we have reset a stream until it hears so, and may have sent any frame there meanwhile.
// RFC 9113 (5.1) has those discarded, and lets a server treat every closed stream so. That needs no memory of what was reset,
// so no number of resets can make us forget. To answer such a frame would harm others: nginx has by then
// given the connection to another client's call, and fails that for a frame of the stream before.

// endedStreams holds some of the latest streams that closed with no reset of ours. Their client has ended
// or reset them itself, so it has no excuse for sending more there, and is told so.
type endedStreams [16]uint32

func (e *endedStreams) slot(id uint32) *uint32 { return &e[id/2%uint32(len(e))] }
func (e *endedStreams) add(id uint32)          { *e.slot(id) = id }

// take reports whether a stream was there, and forgets it.
func (e *endedStreams) take(id uint32) bool {
	found := *e.slot(id) == id
	if found {
		*e.slot(id) = 0
	}
	return found
}

// gap is the last run of ids that the client passed over. No frame can be on its way to those.
type gap struct{ after, before uint32 }

func (g gap) has(id uint32) bool { return g.after < id && id < g.before }

// neverBegun is true of every even stream, since only a server may begin those.
func (c *conn) neverBegun(id uint32) bool { return id > c.lastStream || id%2 == 0 }

// tooLate is true of a stream that was begun after our GOAWAY.
func (c *conn) tooLate(id uint32) bool { return c.goingAway && id > c.lastStream }

// fault handles an error of one stream. It returns an error if the connection must end.
func (c *conn) fault(id uint32, code http2.ErrCode) error {
	switch {
	case c.streams[id] != nil, c.endedStreams.take(id):
		c.reset(id, code, errReset)
	case c.tooLate(id):
	case c.neverBegun(id): // Such a stream may not be reset (6.4).
		return http2.ConnectionError(code)
	}
	return nil
}

// reset ends a stream that has been begun. Nothing is sent on it afterwards.
func (c *conn) reset(id uint32, code http2.ErrCode, why error) {
	c.sent(c.framer.WriteRSTStream(id, code))
	if st := c.streams[id]; st != nil {
		st.close(why)
	}
	c.endedStreams.take(id)
}
