package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// ClockTolerance is how far two wall clocks may differ and still agree, beyond the
// delay of the message that compared them.
const ClockTolerance = 250 * time.Millisecond

// WallClock is what is known of one node's wall clock: it is ahead of our monotonic clock by
// between Offset and Offset+Delay. Because it is measured against the monotonic clock, a jump
// of our own wall clock shows at once, with no new message.
type WallClock struct {
	Node   topology.NodeID
	Offset time.Duration
	Delay  time.Duration // The longest that the reading can have taken to arrive.
}

// ReadWallClock notes a wall clock's reading, as time since 1970, that arrived at now.
func ReadWallClock(node topology.NodeID, wall time.Duration, now Instant, delay time.Duration) WallClock {
	return WallClock{Node: node, Offset: wall - time.Duration(now), Delay: delay}
}

// Agrees reports whether two clocks may be within ClockTolerance of each other.
func (c WallClock) Agrees(other WallClock) bool {
	return c.Offset <= other.Offset+other.Delay+ClockTolerance && other.Offset <= c.Offset+c.Delay+ClockTolerance
}

// WallClocks holds at most one reading for each node.
type WallClocks []WallClock

// Agreed reports whether a majority of the voters agrees with a node's clock. Only such a
// clock may judge notAfter. Otherwise an owner whose clock was an hour fast would reject
// timely bets as too late, and a rejection is final.
func (cs WallClocks) Agreed(members quorum.Members, node topology.NodeID) bool {
	return members.Majority(func(n topology.NodeID) bool { return cs.Agree(node, n) })
}

// Agree reports whether two nodes' clocks have both been read, and agree.
func (cs WallClocks) Agree(a, b topology.NodeID) bool {
	first, readFirst := cs.of(a)
	second, readSecond := cs.of(b)
	return readFirst && readSecond && first.Agrees(second)
}

// Outvoted reports whether a majority agrees with some other clock, and not with this
// node's. If no clock has a majority, one owner is as good as another.
func (cs WallClocks) Outvoted(members quorum.Members, node topology.NodeID) bool {
	return !cs.Agreed(members, node) && slices.ContainsFunc(cs, func(c WallClock) bool { return cs.Agreed(members, c.Node) })
}

// Reached returns the latest time since 1970 that the clocks of a majority of the voters are known to have reached, or else the earliest clock's.
// The middle of those that were read would not do: with one region dead, the other's two fast clocks would outweigh the witness.
// A time from the future is repeated on a market's later records, and would have a salvage call a log verified past bets that it lacks.
func (cs WallClocks) Reached(members quorum.Members, now Instant) time.Duration {
	latestFirst := slices.SortedFunc(slices.Values(cs), func(a, b WallClock) int { return cmp.Compare(b.Offset, a.Offset) })
	count := 1
	for count < len(cs) && !WallClocks(latestFirst[:count]).Cover(members) {
		count++
	}
	return latestFirst[count-1].Offset + time.Duration(now)
}

// Cover reports whether the clocks of a majority of the voters are among these.
func (cs WallClocks) Cover(members quorum.Members) bool {
	return members.Majority(func(n topology.NodeID) bool {
		_, found := cs.of(n)
		return found
	})
}

func (cs WallClocks) of(node topology.NodeID) (WallClock, bool) {
	for _, c := range cs {
		if c.Node == node {
			return c, true
		}
	}
	return WallClock{}, false
}
