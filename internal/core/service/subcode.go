package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
)

// subcodesSince is the first protocol whose nodes can read a Subcode.
const subcodesSince protocol.Version = 14

// readable returns a subcode, or none if it might reach a node that cannot read it.
func (c *calls) readable(s call.Subcode) call.Subcode {
	if s != 0 && c.inForce != nil && c.inForce() < subcodesSince {
		return 0
	}
	return s
}
