package replica

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// placedIn returns the sites in which the shard's members are those that placement wants. A swap stays within one
// site, so a node that has left is of no use to the shard even while a swap in another site waits.
func (t *tenure) placedIn() topology.Sites {
	if !t.membersSettled() {
		return 0
	}
	m, sites := t.group.members, topology.AllSites
	for _, n := range m.All() {
		votes := slices.Contains(m.Voters, n) && (!m.Joint() || slices.Contains(m.Outgoing, n))
		if !votes || !slices.Contains(t.group.rank, n) {
			sites = sites.Without(n.Site())
		}
	}
	// Each change to the result sends every node a heartbeat, so a swap that is going well says nothing until it ends.
	if sites != topology.AllSites && t.now.Awake.Since(t.followers.changedAt) < quickSwapStep {
		return 0
	}
	return sites
}

// membersSettled reports whether no change of members is on its way, and all voters that answer know of the last.
// One that takes no entries can learn no more than a silent one.
func (t *tenure) membersSettled() bool {
	if t.raft.committed < max(t.grantAt, t.followers.changeAt) {
		return false
	}
	knowsOrCannot := func(n topology.NodeID) bool {
		p := t.group.peer(n)
		return t.group.knowsMembers(n) || !t.group.answering(p) || p.standing.Stalled || t.room().withholds(n)
	}
	return t.group.members.Majority(t.group.knowsMembers) && t.group.members.Everyone(knowsOrCannot)
}

// steerMembers proposes the next change of members, once the previous one has committed. It
// also waits for this epoch's grant to commit: until then, an earlier owner's change may still
// be pending, and two changes at once could make majorities that do not overlap.
func (t *tenure) steerMembers() {
	if t.raft.committed < max(t.grantAt, t.followers.changeAt) || t.heir != 0 || t.noRoom && !t.serving {
		return
	}
	next, ok := t.nextMembers()
	if ok && next.Joint() {
		ok = t.followers.mayPromote(t.group.members.Learners[0])
	} else {
		t.followers.resumeTrimming()
	}
	if ok {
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
	newcomer := t.nextNewcomer()
	if newcomer == 0 {
		return quorum.Members{Voters: m.Voters}, len(m.Learners) > 0
	}
	if len(m.Learners) == 0 {
		return quorum.Members{Voters: m.Voters, Learners: []topology.NodeID{newcomer}}, true
	}
	if m.Learners[0] != newcomer {
		return quorum.Members{Voters: m.Voters}, true
	}
	leaver := slices.IndexFunc(m.Voters, func(n topology.NodeID) bool {
		return n.Site() == newcomer.Site() && !slices.Contains(t.group.rank, n)
	})
	if leaver < 0 || !t.complete(newcomer) || t.followers.match(newcomer) < t.group.membersAt {
		return m, false
	}
	next = quorum.Members{Voters: slices.Clone(m.Voters), Outgoing: m.Voters}
	next.Voters[leaver] = newcomer
	return next, next.Majority(t.followers.healthy)
}

// nextNewcomer returns a node that placement wants and that has no vote yet, or zero. There is one learner at a time,
// so one that is silent, or whose disk is full or hangs, gives way to one that can catch up. A learner that can keeps its turn.
func (t *tenure) nextNewcomer() topology.NodeID {
	wanted := slices.DeleteFunc(slices.Clone(t.group.rank), t.group.members.IsVoter)
	learns := func(n topology.NodeID) bool { return slices.Contains(t.group.members.Learners, n) }
	learnsAndAble := func(n topology.NodeID) bool { return learns(n) && t.ableToJoin(n) }
	for _, comesFirst := range []func(topology.NodeID) bool{learnsAndAble, t.ableToJoin, learns} {
		if i := slices.IndexFunc(wanted, comesFirst); i >= 0 {
			return wanted[i]
		}
	}
	return cmp.Or(wanted...)
}

// ableToJoin reports whether a newcomer can be expected to catch up.
func (t *tenure) ableToJoin(n topology.NodeID) bool {
	node, p := t.group.node(n), t.group.peer(n)
	stalled := t.group.answering(p) && p.standing.Stalled
	// A slow disk stalls in every sync. Two would take the turn from each other, and one might keep it for ever.
	excused := t.group.members.Has(n) && node.LastSync <= t.cfg.longestSync() && t.now.Awake.Since(t.followers.changedAt) < slowLearnersTurn
	return node.InTouch && !node.Full && (!stalled || excused)
}

// mayPromote reports whether a learner that is ready to vote also has all that the witness may have trimmed.
// The witness trims entries because the leaving voter has them. If the newcomer lacked some and went silent,
// the swap would leave a majority with no copy, and the loss of the other region would lose them.
//
// So trimming stops first, and the newcomer then catches up with what was committed by that time.
func (f *followers) mayPromote(learner topology.NodeID) bool {
	if f.trimStoppedAt == 0 {
		f.trimStoppedAt = f.raft.committed
	}
	return f.match(learner) >= f.trimStoppedAt
}

func (f *followers) resumeTrimming() { f.trimStoppedAt = 0 }

// trimWaits reports whether a learner is about to become a voter, or may be: by an entry of this epoch, or
// one of an earlier epoch that has yet to commit. From then on the newcomer counts for trimming as any voter does.
func (f *followers) trimWaits() bool {
	return len(f.group.members.Learners) > 0 && (f.trimStoppedAt != 0 || f.raft.committed <= f.openedAfter)
}

// stillJoining reports whether a swap waits for a newcomer to catch up, so that the voters who stay are all up to date.
//
// One that cannot catch up is waited for only while that costs nothing: it is still wanted, and no other swap could go
// on. To end the swap without it is safe, since the witness still has all that it lacks. model/newcomer.pml checks this.
func (t *tenure) stillJoining(node topology.NodeID) bool {
	if slices.Contains(t.group.members.Outgoing, node) || t.followers.match(node) >= t.group.membersAt {
		return false
	}
	if t.ableToJoin(node) {
		return true
	}
	next := t.nextNewcomer()
	holdsUpAnother := next != 0 && t.ableToJoin(next)
	return slices.Contains(t.group.rank, node) && !holdsUpAnother
}
