package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
)

// subcodesSince is the first protocol whose nodes can read a Subcode.
const subcodesSince protocol.Version = 14

// speaks reports whether every node can read what a protocol has added.
func speaks(c *calls, v protocol.Version) bool { return c.inForce == nil || c.inForce() >= v }

// readable returns a subcode, or none if it might reach a node that cannot read it.
func (c *calls) readable(s call.Subcode) call.Subcode {
	if s != 0 && !speaks(c, subcodesSince) {
		return 0
	}
	return s
}
