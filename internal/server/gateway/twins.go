package gateway

import (
	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// twins finds the reads of one message that ask the same thing, as most do while one market is hot.
// They arrived at the same moment, so one answer is right for them all, even from the owner. That
// spares the market's node, whose one loop must also decide all of its bets.
//
// It is a direct-mapped cache of places among the calls. If it forgets a read, the node is merely asked twice.
type twins [256]uint16

// find returns the one of calls that r repeats. If there is none, the caller must append r's call to them.
func (t *twins) find(r *schema.Request, calls []call.Call) *call.Call {
	if readsOnlyTheHead := r.Op == schema.Read && r.Limit == 0; !readsOnlyTheHead {
		return nil
	}
	hash := uint8(xxh3.HashString(r.Market))
	if r.Local {
		hash++
	}
	if place := int(t[hash]); place < len(calls) && calls[place].Request == *r {
		return &calls[place]
	}
	t[hash] = uint16(len(calls))
	return nil
}
