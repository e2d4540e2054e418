package node

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Every packet names its sender's generation, and a node drops those of another. To the rest of the node such
// a peer is simply dead. Only the status tells of it.
//
// A node on an empty disk has no generation. It says that it is empty, and otherwise takes no part: it saves nothing,
// knows no tokens but the configuration's, and answers no call. Owners offer it their plan, and it takes that.
// It must be an owner's, since a node that was given up, or removed, may run on for ever with its old disk.

// lineage is which generation the node belongs to, and which it hears.
type lineage struct {
	generation.Saved // As last written, which may not yet be synced.

	foreign map[topology.NodeID]heardGeneration
	offers  map[topology.Generation]offer
	// offeredAt is when each empty peer was last sent this node's plan.
	offeredAt map[topology.NodeID]lease.Instant
}

type heardGeneration struct {
	generation topology.Generation
	at         lease.Instant
}

type offer struct {
	plan        *generation.Plan
	since, last lease.Instant
}

// Foreign is a peer of another generation.
type Foreign struct {
	Node       topology.NodeID
	Generation topology.Generation
}

// loadLineage takes a disk that has replicas' states and no plan for one from before there were generations.
func loadLineage(cfg *Config, disk Disk) (l lineage, err error) {
	l = lineage{foreign: map[topology.NodeID]heardGeneration{}, offers: map[topology.Generation]offer{}, offeredAt: map[topology.NodeID]lease.Instant{}}
	if state := disk.State(generation.Slot); state != nil {
		l.Saved, err = generation.DecodeSaved(state)
	} else if slices.ContainsFunc(topology.Shards(cfg.ShardsPerRegion), func(id topology.ShardID) bool { return disk.State(id) != nil }) {
		l.Current = generation.Upgraded(cfg.cluster(), cfg.FirstProtocol)
	}
	return l, err
}

func (l *lineage) empty() bool { return l.Current == nil }

// admits reports whether to take a packet or a frame of some generation, and notes one that is foreign.
func (l *lineage) admits(from topology.NodeID, theirs topology.Generation, now lease.Instant) bool {
	if l.empty() || theirs == 0 || theirs == l.Current.Generation {
		delete(l.foreign, from)
		return true
	}
	l.foreign[from] = heardGeneration{theirs, now}
	return false
}

func (l *lineage) foreigners(now lease.Instant) (heard []Foreign) {
	for _, id := range slices.Sorted(maps.Keys(l.foreign)) {
		if f := l.foreign[id]; now.Since(f.at) < rememberForeignFor {
			heard = append(heard, Foreign{id, f.generation})
		}
	}
	return heard
}

// offerPlan is called on each beat.
func (n *Node) offerPlan() {
	l := &n.lineage
	for id := range n.neighbors.beating() {
		last, offered := l.offeredAt[id]
		if id == n.cfg.Self || n.neighbors.get(id).generation != 0 {
			delete(l.offeredAt, id)
		} else if (!offered || n.now.Mono.Since(last) >= offerEvery) && slices.ContainsFunc(n.replicas, (*replica).HoldsLease) {
			l.offeredAt[id] = n.now.Mono
			n.out.Outbox.addPlan(id, l.Current)
		}
	}
}

func (n *Node) receiveOffer(f *Frame) {
	plan := new(generation.Plan)
	if err := json.Unmarshal(f.plan, plan); err != nil || plan.Generation != f.Generation || plan.Registry == nil || plan.Registry.Cluster != n.cfg.Cluster {
		n.out.log(Error, "dropped a peer's plan, which is not that of its generation", "peer", f.From.Node, "error", err)
		return
	}
	o, known := n.lineage.offers[plan.Generation]
	if !known {
		o = offer{plan: plan, since: n.now.Mono}
	}
	o.last = n.now.Mono
	n.lineage.offers[plan.Generation] = o
}

// considerOffers has an empty node join the one generation whose owners it hears. If it hears two, the operator has
// yet to stop the side that was given up, and only the operator knows which that is.
func (n *Node) considerOffers() {
	l := &n.lineage
	maps.DeleteFunc(l.offers, func(_ topology.Generation, o offer) bool { return n.now.Mono.Since(o.last) > 3*offerEvery })
	if !l.empty() || n.stopped() || len(l.offers) != 1 {
		return
	}
	for _, o := range l.offers {
		if n.now.Mono.Since(o.since) >= weighOfferFor {
			n.join(o.plan)
		}
	}
}

// join need not wait for the disk. The log keeps writes in order, so nothing that follows can outlast this one.
func (n *Node) join(plan *generation.Plan) {
	n.out.log(Info, "this node's disk is empty, so it joins the generation of the owners that it hears", "generation", plan.Generation.String())
	n.saveLineage(generation.Saved{Current: plan, Joined: true})
	clear(n.lineage.offers)
	n.out.Outbox.generation = plan.Generation
	n.neighbors.forgetOtherThan(plan.Generation)
	for _, r := range n.replicas {
		n.wake(r).Upkeep().Join(n.lineage.Start(r.ID(), n.cfg.Self))
	}
	n.registrar.begin(plan)
}

func (n *Node) saveLineage(s generation.Saved) {
	n.lineage.Saved = s
	n.out.Writes = append(n.out.Writes, s.Write())
	n.reporter.stale = true
}

// takesMessage reports whether a replica may see a message. One on an empty disk only says that it is empty.
func (n *Node) takesMessage(m *shard.Message) bool {
	_, isReport := m.Body.(*shard.Report)
	return !n.stopped() && (isReport || !n.lineage.empty())
}

// whyAbsent says why the node takes no part in any shard, or returns "" if it does.
func (n *Node) whyAbsent() string {
	switch l := &n.lineage; {
	case l.Next != nil:
		return "it has saved the plan of a new generation, and waits for homeward " + commandFor(l.Next) + " to be run again"
	case n.stopped():
		return "homeward found or homeward salvage has stopped it: if that is no longer running, run it again, or restart the node"
	case len(l.offers) > 1:
		return "its disk is empty, and it hears the owners of two generations: stop the nodes that were given up"
	case l.empty():
		return "its disk is empty, and it has yet to hear an owner; a new cluster needs homeward found"
	}
	return ""
}

func commandFor(p *generation.Plan) string {
	if p.Kind == generation.KindFounded {
		return "found"
	}
	return "salvage"
}
