package node

import (
	"cmp"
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
// Everything on the live and bulk channels goes round, but no renewal, report or vote. So to
// leases and elections a cut is still a cut. To Raft a detour is only a slower link, which
// reorders messages when it begins and ends. No safety rule depends on it.
//
// Its times are those of shard.Time.Awake.
type detour struct {
	via topology.NodeID // Zero while the log goes directly.

	// A probe rides on the direct link now and then, and the peer's heartbeats echo the last
	// that arrived. These are the times of the probes that are still on their way.
	probes  fifo.Queue[lease.Instant]
	probing every
	fastest time.Duration // The quickest echo ever, which stands for the link's round trip.
	clearAt lease.Instant // When probes last met no queue.

	// A thin link looks healthy as soon as the log has left it. So after a rest it gets a
	// trial, in which it carries padding as large as the traffic that is going round.
	thin    bool
	trialAt lease.Instant
	rest    time.Duration // It doubles with each trial that fails.
}

// probe reports whether to send one now.
func (d *detour) probe(now lease.Instant) bool {
	if !d.probing.due(now, heartbeatEvery) {
		return false
	}
	d.probes.Push(now)
	return true
}

func (d *detour) onTrial(now lease.Instant) bool { return d.thin && now >= d.trialAt }

// judge takes the peer's latest heartbeat, or nil if it is silent, and the witnesses that reach it.
func (d *detour) judge(h *heartbeat, witnesses []topology.NodeID, now lease.Instant) {
	cut := h == nil || h.deaf
	if cut || h.stalled { // A peer that is short of CPU is late over any link.
		d.probes = fifo.Queue[lease.Instant]{}
	}
	for d.probes.Len() > 0 && *d.probes.At(0) <= h.echo {
		d.fastest = min(cmp.Or(d.fastest, thinLinkAfter), now.Since(d.probes.Pop()))
	}
	if d.congested(now) {
		if !d.thin {
			d.rest = 0
		}
		d.rest = min(max(2*d.rest, shortestRest), longestRest)
		d.thin, d.trialAt, d.probes = true, now.Add(d.rest), fifo.Queue[lease.Instant]{}
	} else if now.Since(d.trialAt) >= trialTime {
		d.thin = false
	}
	switch {
	case len(witnesses) == 0 || !cut && !d.thin:
		d.via = 0
	case !slices.Contains(witnesses, d.via):
		d.via = witnesses[0]
	}
}

// congested reports whether the direct link has a long queue, or a shorter one that stays.
func (d *detour) congested(now lease.Instant) bool {
	var late time.Duration
	if d.probes.Len() > 0 {
		late = now.Since(*d.probes.At(0)) - d.fastest
	}
	if late < queuedAfter {
		d.clearAt = now
	}
	return late > thinLinkAfter || now.Since(d.clearAt) > queuedFor
}

// planDetours runs on every tick.
func (n *Node) planDetours() {
	var detoured []topology.NodeID
	for _, nb := range n.neighbors.all {
		if n.cfg.Self.Site().IsRegion() != nb.id.Site().IsRegion() {
			n.watchWitnessLink(nb)
		}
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

// watchWitnessLink probes a link between a region and a witness, from either end, while the
// log grows. No detour uses one that is thin, since bets depend on it during a stand-in.
func (n *Node) watchWitnessLink(nb *neighbor) {
	now := n.now.Awake
	nb.detour.judge(nb.heartbeat, nil, now)
	if busy := now.Since(n.syncedAt) < idleAfter; busy && nb.heartbeat != nil && nb.detour.probe(now) {
		n.out.Outbox.addProbe(nb.id, now)
	}
}
