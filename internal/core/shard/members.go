package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// placed reports whether the shard's members are those that placement wants, and all that
// answer know it.
func (t *tenure) placed() bool {
	m := t.group.members
	return t.raft.committed >= max(t.grantAt, t.followers.changeAt) && !m.Joint() && len(m.Learners) == 0 &&
		m.Everyone(func(n topology.NodeID) bool { return slices.Contains(t.group.rank, n) }) &&
		m.Majority(t.group.knowsMembers) && m.Everyone(func(n topology.NodeID) bool { return t.group.knowsMembers(n) || !t.group.answering(t.group.peer(n)) })
}

// steerMembers proposes the next change of members, once the previous one has committed. It
// also waits for this epoch's grant to commit: until then, an earlier owner's change may still
// be pending, and two changes at once could make majorities that do not overlap.
func (t *tenure) steerMembers() {
	if t.raft.committed < max(t.grantAt, t.followers.changeAt) || t.heir != 0 {
		return
	}
	if next, ok := t.nextMembers(); ok {
		t.followers.proposeMembers(next)
	}
}

// nextMembers returns the next step in swapping one voter for another in the same site: the
// newcomer becomes a learner, then both vote (Raft's joint consensus), and then the other
// leaves. Adding one voter and then removing one would pass through 3+2+1, which has no
// majority if the site with 3 is lost.
func (t *tenure) nextMembers() (next quorum.Members, ok bool) {
	m := t.group.members
	if m.Joint() {
		return quorum.Members{Voters: m.Voters}, !slices.ContainsFunc(m.Voters, t.stillJoining)
	}
	i := slices.IndexFunc(t.group.rank, func(n topology.NodeID) bool { return !m.IsVoter(n) })
	if i < 0 {
		return quorum.Members{Voters: m.Voters}, len(m.Learners) > 0
	}
	newcomer := t.group.rank[i]
	if len(m.Learners) == 0 {
		return quorum.Members{Voters: m.Voters, Learners: []topology.NodeID{newcomer}}, true
	}
	if m.Learners[0] != newcomer {
		return quorum.Members{Voters: m.Voters}, true
	}
	leaver := slices.IndexFunc(m.Voters, func(n topology.NodeID) bool {
		return n.Site() == newcomer.Site() && !slices.Contains(t.group.rank, n)
	})
	if leaver < 0 || !t.followers.healthy(newcomer) || t.followers.match(newcomer) < t.group.membersAt {
		return m, false
	}
	next = quorum.Members{Voters: slices.Clone(m.Voters), Outgoing: m.Voters}
	next.Voters[leaver] = newcomer
	return next, next.Majority(t.followers.healthy)
}

// stillJoining reports whether a swap must wait for a newcomer to catch up. The witness may
// have trimmed entries because the leaving voter had them, so removing that voter too early
// could leave a majority with no copy. A newcomer that is silent and no longer wanted is not
// waited for.
func (t *tenure) stillJoining(node topology.NodeID) bool {
	gone := !slices.Contains(t.group.rank, node) && !t.group.answering(t.group.peer(node))
	return !slices.Contains(t.group.members.Outgoing, node) && t.followers.match(node) < t.group.membersAt && !gone
}
