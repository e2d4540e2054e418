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

// Needed reports whether the replica should be ticked. If not it is dormant, but must still
// get its messages.
//
// A replica that was moved out of the shard may never be told, and would seek an owner for
// ever, so it goes dormant. It wakes while its node knows of no owner (ownerless), because the
// move may be unfinished and the election may need its vote. Only a tick expires calls and frees
// chunks of old entries, so it stays awake while it holds any.
func (s *Shard) Needed(now Time, ownerless bool) bool {
	return slices.Contains(s.rank, s.cfg.Self) || s.leader != nil || !s.calls.idle() || len(s.history.chunks) > 0 ||
		s.following.owner != 0 || now.Mono < s.renewedUntil ||
		ownerless && (s.log.last > 0 || now.Mono < s.askedUntil)
}

// placed reports whether the shard's members are those that placement wants, and all that
// answer know it.
func (s *Shard) placed() bool {
	r, m := s.leader, s.members
	return s.committed >= max(r.grantAt, r.changeAt) && !m.Joint() && len(m.Learners) == 0 &&
		m.Everyone(func(n topology.NodeID) bool { return slices.Contains(s.rank, n) }) &&
		m.Majority(s.knowsMembers) && m.Everyone(func(n topology.NodeID) bool { return s.knowsMembers(n) || !s.answering(s.peer(n)) })
}

// knowsMembers reports whether a replica knows that the last change of members committed.
// Until it does, it would still need the former voters' votes if the owner lost its disk.
func (s *Shard) knowsMembers(node topology.NodeID) bool {
	return node == s.cfg.Self || s.peer(node).settled.Index >= s.membersAt
}

// steerMembers proposes the next change of members, once the previous one has committed. It
// also waits for this epoch's grant to commit: until then, an earlier owner's change may still
// be pending, and two changes at once could make majorities that do not overlap.
func (s *Shard) steerMembers() {
	r := s.leader
	if s.committed < max(r.grantAt, r.changeAt) || r.heir != 0 {
		return
	}
	if next, ok := s.nextMembers(); ok {
		r.changeAt = s.propose(next.Append([]byte{entryMembers}))
	}
}

// nextMembers returns the next step in swapping one voter for another in the same site: the
// newcomer becomes a learner, then both vote (Raft's joint consensus), and then the other
// leaves. Adding one voter and then removing one would pass through 3+2+1, which has no
// majority if the site with 3 is lost.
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

// stillJoining reports whether a swap must wait for a newcomer to catch up. The witness may
// have trimmed entries because the leaving voter had them, so removing that voter too early
// could leave a majority with no copy. A newcomer that is silent and no longer wanted is not
// waited for.
func (s *Shard) stillJoining(node topology.NodeID) bool {
	gone := !slices.Contains(s.rank, node) && !s.answering(s.peer(node))
	return !slices.Contains(s.members.Outgoing, node) && s.match(node) < s.membersAt && !gone
}

// learnMembers commits a change of members that another replica reports as committed, while
// there is no owner to say so. Otherwise the election could deadlock: the replica with the
// longest log believes that it is no voter and never stands, while the others need its vote
// and can never get it.
func (s *Shard) learnMembers(from *peer, epoch topology.Epoch, settled Point) {
	if settled.Index > s.committed && s.log.holds(settled) && s.seekingOwner() && s.election.campaign == nil {
		s.adopt(epoch) // Shuts out an earlier owner, which may not know of the change.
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
	s.meet(s.members)
	if s.leader != nil && next.Joint() { // No other step makes a majority that misses the old ones.
		s.leader.lease.Recount(next)
	}
	s.event(EventMembers, "%+v", next)
}
