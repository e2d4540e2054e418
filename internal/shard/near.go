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
// With three seats, or with the owner's neighbour down, it takes both of that
// region's replicas. They are then partners, and tell each other what they sync.
//
// The rule is the same as the owner's. Only the place where it is evaluated moves.

// near is what a replica knows, in one epoch, of the copies other than its own.
type near struct {
	upTo         uint64 // The owner lacks only this replica's copy, and its partner's.
	partner      topology.NodeID
	partnerMatch uint64
}

func (n *near) learn(c Cursors) {
	if c.Partner != n.partner {
		*n = near{partner: c.Partner}
	}
	n.upTo = max(n.upTo, c.Near)
}

func (n *near) onAck(from topology.NodeID, ack *Ack) {
	if from == n.partner && !ack.Rejected {
		n.partnerMatch = max(n.partnerMatch, ack.Index)
	}
}

// othersHave returns the index up to which this replica's copy is the last one needed.
func (n *near) othersHave() uint64 {
	if n.partner != 0 {
		return min(n.upTo, n.partnerMatch)
	}
	return n.upTo
}

// nearFor returns the index up to which copies at p, and at its partner if it
// needs one, would complete the release. While members change, the owner keeps
// the counting to itself.
func (s *Shard) nearFor(p *peer) (upTo uint64, partner topology.NodeID) {
	here := s.cfg.Self.Site()
	if s.ledger == nil || p.node.Site() != here.Other() ||
		s.members.Joint() || s.committed < s.reign.changeAt || !s.members.IsVoter(p.node) {
		return 0, 0
	}
	if !s.members.Majority(func(n topology.NodeID) bool { return n == p.node || n.Site() == here && s.healthy(n) }) {
		for _, n := range s.members.Voters {
			if n != p.node && n.Site() == p.node.Site() && s.healthy(n) {
				partner = n
			}
		}
	}
	return min(s.self.match, quorum.Agreed(s.members, func(n topology.NodeID) uint64 {
		if n == p.node || n == partner {
			return math.MaxUint64
		}
		return s.match(n)
	})), partner
}

// releaseNear releases what this replica's own copy completes.
func (s *Shard) releaseNear() {
	f := &s.following
	index := min(f.near.othersHave(), f.matched, s.log.synced)
	// An entry from an earlier epoch can be on a majority and still be replaced,
	// until one from the present epoch is too.
	if f.owner == 0 || index <= s.released || !s.log.holds(Point{index, s.epoch}) {
		return
	}
	s.commitTo(s.peer(f.owner), index)
	s.released, s.inBoth = index, max(s.inBoth, index)
}
