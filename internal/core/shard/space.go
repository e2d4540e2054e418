package shard

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// SetFull says that the replica's disk is nearly full or, at the witness, that its
// budget is spent. It still takes entries, so that elections and suspensions go on.
// It hands the shard over if it can, and the owner refuses bets if they depend on it.
func (s *Shard) SetFull(full bool) { s.self.full = full }

// SetExhausted says that the disk has no room for entries at all. That happens to a
// full replica that the shard can do without. It drops what it is sent, counts as
// stalled, and catches up once there is room.
func (s *Shard) SetExhausted(exhausted bool) { s.exhausted = exhausted }

// SetSlow says that the replica's disk is much slower than the others'. It hands the shard over if it can.
func (s *Shard) SetSlow(slow bool) { s.slow = slow }

// unwilling reports whether the replica should avoid owning the shard: its node is stopping,
// or its disk is slow or nearly full.
func (s *Shard) unwilling() bool { return s.leaving || s.slow || s.self.full && s.ledger != nil }

// whyFull explains why the owner must refuse bets for lack of disk, or is empty.
func (s *Shard) whyFull() string {
	if witness := s.witnessFull(); witness != 0 {
		return fmt.Sprintf("%v has spent its disk budget: bring the missing replicas back, or give it more disk and raise witness_budget", witness)
	}
	if node := s.neededAndFull(); node != 0 {
		return fmt.Sprintf("the disk of %v is full: make room on it", node)
	}
	return ""
}

// neededAndFull returns a replica in a region whose disk is full, if the shard
// cannot release entries without such replicas.
func (s *Shard) neededAndFull() topology.NodeID {
	if s.self.full && !(s.replaceable() && s.enoughHaveRoom()) {
		return s.cfg.Self
	}
	for _, p := range s.peers {
		if p.full && p.node.Site().IsRegion() && s.members.IsVoter(p.node) && s.answering(p) && !s.enoughHaveRoom() {
			return p.node
		}
	}
	return 0
}

// enoughHaveRoom reports whether the healthy voters with room make a majority, and
// include a second site.
func (s *Shard) enoughHaveRoom() bool {
	hasRoom := func(n topology.NodeID) bool { return s.healthy(n) && !s.peer(n).full }
	noSecondCopy := func(n topology.NodeID) bool {
		return !hasRoom(n) || n.Site() == s.cfg.Self.Site() || n.Site() == topology.Witness && s.cfg.StandInAfter == 0
	}
	return s.members.Majority(hasRoom) && !s.members.Everyone(noSecondCopy)
}
