package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// detour decides whether the log goes to one node of the other region by way of a witness.
// It does while the direct link is cut, or too thin to carry it, and a witness reaches both
// ends. Otherwise that region would fall behind for as long as that lasted, and could not
// take over in time if this one died.
//
// Only appends and their acknowledgements go round. Leases, elections and calls never do,
// so to them a cut is still a cut. To Raft a detour is only a slower link, which reorders
// messages when it begins and ends. No safety rule depends on it.
//
// Its times are those of shard.Time.Awake.
type detour struct {
	via topology.NodeID // Zero while the log goes directly.

	// A probe rides along with the appends now and then, and the peer's heartbeats echo the
	// last that arrived. These are the times of the probes that are still on their way.
	probes  fifo.Queue[lease.Instant]
	probing every

	// A thin link looks healthy as soon as the log has left it. So it is avoided for a time,
	// which doubles whenever the link fails again soon after.
	avoidUntil lease.Instant
	avoidFor   time.Duration
}

// probe reports whether to send one now.
func (d *detour) probe(now lease.Instant) bool {
	if !d.probing.due(now, heartbeatEvery) {
		return false
	}
	d.probes.Push(now)
	return true
}

// judge takes the peer's latest heartbeat, or nil if it is silent, and the witnesses that reach it.
func (d *detour) judge(h *heartbeat, witnesses []topology.NodeID, now lease.Instant) {
	cut := h == nil || h.deaf
	// A peer that is short of CPU is late over any link.
	for d.probes.Len() > 0 && (cut || h.stalled || *d.probes.At(0) <= h.echo) {
		d.probes.Pop()
	}
	if d.probes.Len() > 0 && now.Since(*d.probes.At(0)) > thinLinkAfter {
		if now.Since(d.avoidUntil) > longestDetour {
			d.avoidFor = 0
		}
		d.avoidFor = min(max(2*d.avoidFor, shortestDetour), longestDetour)
		d.avoidUntil, d.probes = now.Add(d.avoidFor), fifo.Queue[lease.Instant]{}
	}
	switch {
	case len(witnesses) == 0 || !cut && now >= d.avoidUntil:
		d.via = 0
	case !slices.Contains(witnesses, d.via):
		d.via = witnesses[0]
	}
}

// planDetours runs on every tick.
func (n *Node) planDetours() {
	var detoured []topology.NodeID
	for _, nb := range n.neighbors.all {
		if !n.cfg.Self.Site().IsRegion() || nb.id.Site() != n.cfg.Self.Site().Other() {
			continue
		}
		before := nb.detour.via
		if nb.detour.judge(nb.heartbeat, n.neighbors.witnessesThatReach(nb.id), n.now.Awake); nb.detour.via != 0 {
			detoured = append(detoured, nb.id)
		}
		if nb.detour.via != before {
			n.out.log(Info, "the log takes another way to a peer", "peer", nb.id, "by_way_of", nb.detour.via)
		}
	}
	for _, r := range n.replicas {
		r.SetDetoured(detoured)
	}
}
