package node

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// pathOf returns how long one round trip of a write that enters here would take, if it met no queue. It is zero if that is not known.
//
// The line judges a write's wait by it. So it is built from round trips and syncs, and never from the waits of the
// writes themselves. Those cannot tell a queue, which a narrower window shortens, from a slow witness, which it does not.
func (rt *router) pathOf(slot int, heard *neighbors, standInAfter time.Duration) time.Duration {
	r := &rt.routes[slot]
	if r.Owner == 0 {
		return 0
	}
	path := rt.timeToRelease(slot, heard, standInAfter)
	if r.Nearest.Site() != rt.self.Site() { // The write is first relayed there.
		path += heard.view.Of(r.Nearest).CopyTime
	}
	return min(path, shard.MaxWait)
}

// timeToRelease follows the release rule: it takes the owner, a majority, and the other region until the witness may stand in.
// It is zero if no majority is heard.
func (rt *router) timeToRelease(slot int, heard *neighbors, standInAfter time.Duration) time.Duration {
	const never = time.Duration(math.MaxInt64)
	owner, voters := rt.routes[slot].Owner, rt.roster.ranks[slot]
	copies, otherRegion := make([]time.Duration, 0, 8), never
	for _, id := range voters {
		beat := heard.last(id)
		if beat == nil || !heard.view.Of(id).InTouch {
			continue
		}
		took := heard.view.Of(id).CopyTime
		if beat.state(slot).role.Current() {
			copies = append(copies, took)
		} else {
			took = max(took, standInAfter)
		}
		if id.Site() == owner.Site().Other() {
			otherRegion = min(otherRegion, took)
		}
	}
	majority := len(voters)/2 + 1
	if len(copies) < majority {
		return 0
	}
	slices.Sort(copies)
	took := max(heard.view.Of(owner).CopyTime, copies[majority-1])
	switch {
	case otherRegion == never:
		return took
	case standInAfter == 0:
		return max(took, otherRegion)
	}
	return max(took, min(otherRegion, standInAfter))
}
