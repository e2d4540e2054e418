package replica

import (
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A bet that enters at South for a shard owned in North would cross between the regions four
// times: to the owner, back as an entry, to the owner as an acknowledgement, and back as news
// of its release. But the last copy that its release needs is made in South, where the call
// waits. So the owner tells the replicas there up to which index only their copy is missing,
// and they release those entries themselves as they sync them. That saves two crossings.
//
// A majority of five needs a third copy, beside the owner's and the waiting replica's. It can
// be the other one in North, which the owner reports, or the other one in South (the partner),
// which acknowledges directly. The bet waits only for the faster. With three witness seats a
// majority is four, and needs both.
//
// The rule is the same as the owner's. Only the place where it is evaluated moves.

// near is what a replica knows, in one epoch, of the copies other than its own.
type near struct {
	alone        uint64 // Up to here, only this replica's copy is missing.
	paired       uint64 // Up to here, only this replica's copy and its partner's are missing.
	partner      topology.NodeID
	partnerMatch uint64
	partnerWaits bool
}

func (n *near) learn(c message.Cursors) {
	if c.Partner != n.partner {
		n.partner, n.paired, n.partnerMatch = c.Partner, 0, 0
	}
	n.alone, n.paired = max(n.alone, c.Near), max(n.paired, c.Paired)
	n.partnerWaits = c.PartnerWaits && c.Partner != 0
}

func (n *near) onAck(from topology.NodeID, ack *message.Ack) {
	if from == n.partner && !ack.Rejected {
		n.partnerMatch = max(n.partnerMatch, ack.Index)
	}
}

// othersHave returns the index up to which this replica's copy is the last one needed.
func (n *near) othersHave() uint64 { return max(n.alone, min(n.paired, n.partnerMatch)) }

// nearFor fills in how far p's copy would complete the release, alone and with its partner's.
// It offers nothing during a change of members, when the majority that is needed may change.
func (f *followers) nearFor(p *progress, c *message.Cursors) {
	if !f.release.hasLedger() || p.node.Site() != f.cfg.Self.Site().Other() ||
		f.group.members.Joint() || f.raft.committed < f.changeAt || !f.group.members.IsVoter(p.node) {
		return
	}
	c.Near = f.completedBy(p.node)
	if c.Partner = f.partnerOf(p); c.Partner != 0 {
		c.Paired, c.PartnerWaits = f.completedBy(p.node, c.Partner), f.of(c.Partner).wants > f.release.released
	}
}

// completedBy returns the index up to which copies at these nodes are all that is lacking.
func (f *followers) completedBy(nodes ...topology.NodeID) uint64 {
	return min(f.own.match, quorum.Agreed(f.group.members, func(n topology.NodeID) uint64 {
		if slices.Contains(nodes, n) {
			return math.MaxUint64
		}
		return f.match(n)
	}))
}

// partnerOf returns the other voter in p's site, if it has one that can be counted on.
func (f *followers) partnerOf(p *progress) topology.NodeID {
	for _, n := range f.group.members.Voters {
		if n != p.node && n.Site() == p.node.Site() && f.prompt(n) {
			return n
		}
	}
	return 0
}

// announceReleases is called on each of an owner's ticks, after any renewal. A replica that holds no calls
// is sent no notice of the above. But a feed there shows a record only once it has heard of the release.
func announceReleases(f *followers) {
	for _, p := range f.all() {
		if !p.watched || p.noticed >= f.release.released {
			continue
		}
		p.noticed = f.release.released
		justRenewed := p.renewedAt == f.now.Awake
		if !justRenewed && f.prompt(p.node) && !f.group.node(p.node).Narrow() {
			f.out.send(p.node, &message.Notice{Cursors: f.cursors(p), Spare: true})
		}
	}
}

// releaseNear releases the entries for which this replica's synced copy was the last one
// missing.
func (f *following) releaseNear() {
	index := min(f.near.othersHave(), f.raft.matched, f.log.synced)
	// An entry from an earlier epoch can be on a majority and still be replaced,
	// until one from the present epoch is too.
	if f.owner == 0 || index <= f.release.released || !f.log.holds(shardlog.Point{Index: index, Epoch: f.raft.epoch}) {
		return
	}
	f.raft.commitTo(f.owner, index)
	f.release.learn(index, index)
}
