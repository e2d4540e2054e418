package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// stalled reports whether the disk is out of room, or has stopped finishing writes.
func (o *outlook) stalled() bool { return o.saver.exhausted || o.group.hung(o.saver) }

// hung reports whether a write has taken so long that the shard should go on without this replica. A disk gets
// longer if the others could do no better. Otherwise each winner among slow disks would step down over its own grant.
func (g *group) hung(disk *saver) bool {
	stuck := disk.stuckFor(g.now.Awake)
	if stuck <= g.cfg.stallTimeout() {
		return false
	}
	// The others began on the same entries a little later, and their figures are a little old.
	quicker := max(g.cfg.stallTimeout()-peers.SilentAfter, stuck/2)
	return stuck > g.cfg.longestSync() || g.othersSyncWithin(quicker)
}

// othersSyncWithin reports whether the other voters may have a majority whose writes take no longer than limit. In doubt they have.
func (g *group) othersSyncWithin(limit time.Duration) bool {
	return g.members.Majority(func(n topology.NodeID) bool {
		if n == g.cfg.Self {
			return false
		}
		if p := g.peer(n); g.polled(p) && (p.standing.Stalled || p.standing.Trust != lease.Vouched) {
			return false
		}
		if node := g.node(n); node.Alive {
			return node.LastSync <= limit
		}
		hearsIt := func(id topology.NodeID) bool { return slices.Contains(g.node(id).Hears, n) }
		return slices.ContainsFunc(g.node(g.cfg.Self).Hears, hearsIt)
	})
}

// votesAwaitSlowDisk reports whether a campaign waits only for a very slow disk to save a vote: the candidate's own, or
// that of a voter that has chosen it. To stand again would only put another write behind that one.
func (o *outlook) votesAwaitSlowDisk() bool {
	c := o.election.campaign
	if c == nil {
		return false
	}
	voted := c.hasVoteOf
	if !voted(o.cfg.Self) { // Its requests wait for the same write.
		stuck := o.saver.stuckFor(o.now.Awake) // It starts again as an earlier write ends.
		return stuck > 0 && max(stuck, o.group.node(o.cfg.Self).LastSync) > o.cfg.stallTimeout() && !o.group.hung(o.saver)
	}
	saving := func(p *peer) bool {
		promised := o.group.polled(p) && p.epoch == o.raft.epoch && p.standing.Promise.Holder == o.cfg.Self
		return promised && !voted(p.node) && !p.standing.Stalled
	}
	// Each disk may first finish another write. Once there has been time for all that, the vote was lost on its way.
	slow := func(p *peer) bool {
		sync := o.group.node(p.node).LastSync
		due := 2*(o.group.node(o.cfg.Self).LastSync+sync) + o.cfg.electionTime() + o.election.distance
		return saving(p) && sync > o.cfg.stallTimeout()/2 && o.now.Mono.Since(c.since) < due
	}
	if !slices.ContainsFunc(o.group.peers, slow) {
		return false
	}
	chose := func(n topology.NodeID) bool { return voted(n) || saving(o.group.peer(n)) }
	if c.unanimous {
		return c.electorate.Members.Everyone(chose)
	}
	return c.electorate.Members.Majority(chose)
}
