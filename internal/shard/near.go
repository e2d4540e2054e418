package shard

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/quorum"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// A bet that enters away from its owner would cross between the regions four
// times: to the owner, back as an entry, on as an acknowledgement, and back as
// news of its release. But the copy that completes its release is made in the
// very region where it waits. So the owner tells that replica how far it lacks
// nothing else, and the replica releases those entries itself as it syncs them.
//
// The rule is the same as the owner's. Only the place where it is evaluated moves.

// nearFor returns the index up to which a copy at p would complete the release,
// or zero. While members change, the owner keeps the counting to itself.
func (s *Shard) nearFor(p *peer) uint64 {
	if s.ledger == nil || p.node.Site() != s.cfg.Self.Site().Other() ||
		s.members.Joint() || s.committed < s.reign.changeAt || !s.members.IsVoter(p.node) {
		return 0
	}
	return min(s.self.match, quorum.Agreed(s.members, func(n topology.NodeID) uint64 {
		if n == p.node {
			return math.MaxUint64
		}
		return s.match(n)
	}))
}

// releaseNear releases what this replica's own copy completes.
func (s *Shard) releaseNear() {
	f := &s.following
	index := min(f.near, f.matched, s.log.synced)
	// An entry from an earlier epoch can be on a majority and still be replaced,
	// until one from the present epoch is too.
	if f.owner == 0 || index <= s.released || !s.log.holds(Point{index, s.epoch}) {
		return
	}
	s.commitTo(s.peer(f.owner), index)
	s.released, s.inBoth = index, max(s.inBoth, index)
}
