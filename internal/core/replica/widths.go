package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// widths judges which followers' paths are narrow, and whether a majority needs them. It has no state, and changes none.
type widths struct {
	followers *followers
	group     *group
}

func widthsOf(f *followers) widths { return widths{f, f.group} }

// narrow goes by the throttle too, which outlasts the view's verdict, and sees queues on Bulk.
func (w widths) narrow(p *progress) bool {
	node := w.group.node(p.node)
	if w.stillQueues(p) || node.Narrow() || w.doubtedAtOpening(p) {
		return true
	}
	if node.Via == 0 {
		return false
	}
	// A detour looks wide until it is loaded. It is no wider than the way to its relay,
	// nor than another path between the same two sites, unless it goes by the third.
	sameSites := node.Via.Site() == w.followers.cfg.Self.Site() || node.Via.Site() == p.node.Site()
	return slices.ContainsFunc(w.followers.all(), func(other *progress) bool {
		sharesLink := sameSites && other.node.Site() == p.node.Site() && w.group.node(other.node).InTouch
		return (other.node == node.Via || sharesLink) && w.stillQueues(other)
	})
}

// doubtedAtOpening reports whether a new owner must not believe that its path to a node that is short of CPU is wide.
// It may look so only because it has been idle, while bets to such a node of that site already go in rounds.
// The crowd that waited for the election would then go into one entry, which no throttle can split.
func (w widths) doubtedAtOpening(p *progress) bool {
	f := w.followers
	if p == f.own || !w.group.node(p.node).ShortOfCPU() || f.now.Awake.Since(f.openedAt) >= CrowdReturnsIn {
		return false
	}
	return slices.ContainsFunc(f.all(), func(other *progress) bool {
		node := w.group.node(other.node)
		return other.node.Site() == p.node.Site() && node.ShortOfCPU() && node.Rationed()
	})
}

// stillQueues is false for a throttle that is only left on because no append has come to end it.
func (w widths) stillQueues(p *progress) bool {
	th := &p.throttle
	return th.queues && (p.match < p.sent || w.followers.now.Awake.Since(max(th.movedAt, w.followers.crowdAt)) < CrowdReturnsIn)
}

// dependsOn reports whether every majority needs a voter whose path is poor in some way.
func (w widths) dependsOn(poor func(*progress) bool) bool {
	bad := func(n topology.NodeID) bool { return w.group.node(n).InTouch && poor(w.followers.of(n)) }
	good := func(n topology.NodeID) bool {
		return w.group.node(n).InTouch && !bad(n) && !w.followers.of(n).leftBehind(w.group, w.followers.openedAfter)
	}
	return slices.ContainsFunc(w.group.members.Voters, bad) && !w.group.members.Majority(good)
}

func (w widths) dependsOnNarrowPath() bool { return w.dependsOn(w.narrow) }

// dependsOnFullPath asks for more: a queue that is there now, and has lasted too long to be a lost packet.
// It holds only with an ample window.
func (w widths) dependsOnFullPath() bool {
	ample := slices.ContainsFunc(w.followers.all(), func(p *progress) bool { return p.throttle.window >= ampleWindow })
	return ample && w.dependsOn(func(p *progress) bool {
		node := w.group.node(p.node)
		return node.Congested && node.LatelyCongested
	})
}

// neededOnlyAsRelay reports whether a laggard's narrow path also carries the frames of a voter that completes a majority
// without it. Bets can go on long before the laggard has caught up, unless its old entries fill that path.
//
// Only the view's verdict counts here. The throttle presumes a queue for a while after each append, so on
// a path that has long been clear it would let one append through, and then withhold the next for that reason alone.
func (w widths) neededOnlyAsRelay(p *progress) bool {
	current := func(n topology.NodeID) bool {
		other := w.followers.of(n)
		takesEntries := w.group.answering(other.peer) && other.standing.Trust == lease.Vouched && !other.standing.Stalled
		return other == w.followers.own || takesEntries && max(other.match, other.standing.End.Index)+lagEntries >= w.followers.log.last
	}
	relayed := func(n topology.NodeID) bool { return w.group.node(n).Via == p.node && current(n) }
	if !w.group.node(p.node).Narrow() || p.match+lagEntries >= w.followers.log.last {
		return false
	}
	if !w.releasesWith(current) {
		return false
	}
	direct := func(n topology.NodeID) bool { return current(n) && !relayed(n) }
	return w.group.members.Majority(current) && !w.group.members.Majority(direct)
}

// releasesWith reports whether a majority of such voters could release what it commits. If the witness never
// stands in, that takes a copy in the other region, so a laggard there may be needed although it is in no majority.
func (w widths) releasesWith(takesPart func(topology.NodeID) bool) bool {
	cfg := w.followers.cfg
	if cfg.StandInAfter != 0 || !cfg.Self.Site().IsRegion() {
		return true
	}
	isSecondCopy := func(n topology.NodeID) bool { return n.Site() == cfg.Self.Site().Other() && takesPart(n) }
	return slices.ContainsFunc(w.group.members.Voters, isSecondCopy)
}
