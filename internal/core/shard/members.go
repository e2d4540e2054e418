package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Steer says where placement now wants the shard, best owner first. It must ask
// for as many voters in each site as there are: voters never shrink. Whoever
// owns the shard moves it there, one replica at a time.
func (s *Shard) Steer(rank []topology.NodeID) { s.rank = rank }

// Needed reports whether the replica has a part to play. If not, it need not be
// ticked, though it must still get its messages. A replica that was moved out may
// never learn of it, and would look for an owner for ever. But while the driver
// knows of no owner, it cannot tell that the move is over, or that it has no vote to give.
func (s *Shard) Needed(now Time, ownerless bool) bool {
	return slices.Contains(s.rank, s.cfg.Self) || s.reign != nil || !s.calls.idle() ||
		s.following.owner != 0 || now.Mono < s.renewedUntil ||
		ownerless && (s.log.last > 0 || now.Mono < s.askedUntil)
}

// placed reports whether an owner has nothing left to do about its members.
func (s *Shard) placed() bool {
	r, m := s.reign, s.members
	return s.committed >= max(r.grantAt, r.changeAt) && !m.Joint() && len(m.Learners) == 0 &&
		m.Everyone(func(n topology.NodeID) bool { return slices.Contains(s.rank, n) }) &&
		m.Majority(s.knowsMembers) && m.Everyone(func(n topology.NodeID) bool { return s.knowsMembers(n) || !s.answering(s.peer(n)) })
}

// knowsMembers reports whether a replica has heard that the last change committed.
// Until then it would still need the former voters, were the owner to lose its disk.
func (s *Shard) knowsMembers(node topology.NodeID) bool {
	return node == s.cfg.Self || s.peer(node).settled.Index >= s.membersAt
}

// steerMembers proposes the next step, once the last has committed. Until its
// own grant commits, an owner cannot know whether an earlier one left a step open.
func (s *Shard) steerMembers() {
	r := s.reign
	if s.committed < max(r.grantAt, r.changeAt) || r.heir != 0 {
		return
	}
	if next, ok := s.nextMembers(); ok {
		r.changeAt = s.propose(next.Append([]byte{entryMembers}))
	}
}

// nextMembers swaps one voter for another in the same site: the newcomer learns
// the log, both vote for a moment, and the other leaves. Adding one and then
// removing one would pass through 3+2+1, which does not survive the loss of the 3.
func (s *Shard) nextMembers() (next quorum.Members, ok bool) {
	m := s.members
	if m.Joint() {
		return quorum.Members{Voters: m.Voters}, !slices.ContainsFunc(m.Voters, s.stillJoining)
	}
	i := slices.IndexFunc(s.rank, func(n topology.NodeID) bool { return !m.IsVoter(n) })
	if i < 0 {
		return quorum.Members{Voters: m.Voters}, len(m.Learners) > 0
	}
	newcomer := s.rank[i]
	if len(m.Learners) == 0 {
		return quorum.Members{Voters: m.Voters, Learners: []topology.NodeID{newcomer}}, true
	}
	if m.Learners[0] != newcomer {
		return quorum.Members{Voters: m.Voters}, true
	}
	leaver := slices.IndexFunc(m.Voters, func(n topology.NodeID) bool {
		return n.Site() == newcomer.Site() && !slices.Contains(s.rank, n)
	})
	if leaver < 0 || !s.healthy(newcomer) || s.match(newcomer) < s.membersAt {
		return m, false
	}
	next = quorum.Members{Voters: slices.Clone(m.Voters), Outgoing: m.Voters}
	next.Voters[leaver] = newcomer
	return next, next.Majority(s.healthy)
}

// stillJoining holds a swap open until the newcomer has all that the witness may
// have forgotten on the strength of the leaver's copy, unless it is gone for good.
func (s *Shard) stillJoining(node topology.NodeID) bool {
	gone := !slices.Contains(s.rank, node) && !s.answering(s.peer(node))
	return !slices.Contains(s.members.Outgoing, node) && s.match(node) < s.membersAt && !gone
}

// learnMembers lets replicas without an owner agree on who votes. Otherwise the
// one with the longest log may believe that it is no voter, and never stand,
// while the others believe that they need its vote, and can never get it.
func (s *Shard) learnMembers(from *peer, epoch topology.Epoch, settled Point) {
	if settled.Index > s.committed && s.log.holds(settled) && s.canvassing() && s.election.campaign == nil {
		s.adopt(epoch) // An owner from before the commit may not know of it, and must not be heard again.
		s.raft.commitTo(from.node, settled.Index)
	}
}

// changeMembers puts a committed step into effect.
func (s *Shard) changeMembers(next quorum.Members) {
	for _, n := range next.Learners {
		s.peer(n).progress = progress{}
	}
	s.raft.changeMembers(s.members, next)
	s.members, s.membersAt, s.saving.stateChanged = next, s.committed, true
	s.meetMembers()
	s.event(EventMembers, "%+v", next)
}
