package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// trimPoint returns the point up to which the witness may trim its log: what a majority of the
// voters holds without it. That is three full replicas of four beside one seat, all four
// beside three seats, or both of two. Any majority of voters then includes a full replica that
// has those entries.
//
// One copy in each region would not be enough. Those two replicas could die, and leave a
// majority in which nobody has the entries.
func (s *Shard) trimPoint() *TrimPoint {
	index := s.trimIndex()
	if index == 0 {
		return nil
	}
	return &TrimPoint{Point: s.log.point(index), Members: s.members, Grant: s.grant}
}

// trimIndex may name an earlier epoch's entry, on this epoch's acknowledgements.
// That is safe only because it is also committed, so no holder will replace it.
func (s *Shard) trimIndex() uint64 {
	held := quorum.Agreed(s.members, func(n topology.NodeID) uint64 {
		if n.Site().IsRegion() {
			return s.match(n)
		}
		return 0
	})
	// A witness that leads has already forgotten up to its base, by this same rule.
	index := max(s.log.base.Index, min(s.committed, held))
	if index < s.membersAt {
		return 0
	}
	return index
}

// onTrimPoint trims the witness's log, or restarts it at the trim point if it falls short.
func (s *Shard) onTrimPoint(owner *peer, trim *TrimPoint) {
	if trim == nil || s.ledger != nil {
		return
	}
	s.mustAgree(trim.Point)
	if trim.Grant.Epoch > s.grant.Epoch {
		s.grant, s.saving.stateChanged = trim.Grant, true
	}
	if trim.Index > s.committed && !s.log.holds(trim.Point) && trim.Members.Has(s.cfg.Self) {
		s.skipTo(owner, trim)
	}
	if index := min(trim.Index, s.committed, s.log.synced); index > s.log.base.Index {
		s.log.forget(index)
	}
}

// skipTo empties the log of a witness that falls short of the trim point, and carries on from there.
func (s *Shard) skipTo(owner *peer, trim *TrimPoint) {
	if s.trust != lease.Vouched { // A healthy witness skips all the time, which is not worth an event.
		s.event(EventSkipped, "from entry %d to %d", s.log.last, trim.Index)
	}
	s.saving.unsync(0)
	s.committed, s.members, s.membersAt = trim.Index, trim.Members, trim.Index
	s.meet(s.members)
	s.raft.skipTo(owner.node, trim)
}

// witnessFull returns a witness that has spent its disk budget, if this shard's
// entries would pile up there.
func (s *Shard) witnessFull() topology.NodeID {
	keeps := func(n topology.NodeID) bool { return n.Site().IsRegion() && s.healthy(n) }
	for _, p := range s.peers {
		if p.full && p.node.Site() == topology.Witness && s.answering(p) && !s.members.Majority(keeps) {
			return p.node
		}
	}
	return 0
}
