package node

import (
	"bytes"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Every packet names its sender's generation, and a node drops those of another. To the rest of the node such
// a peer is simply dead. Only the status tells of it.
//
// But a node that hears a generation from which its own comes down answers with its plan. That peer was given up, and
// may only have been cut off. It then takes no more part, since any bet that it helped to accept would be in no ledger.
//
// A node on an empty disk has no generation. It says that it is empty, and otherwise takes no part: it saves nothing,
// knows no tokens but the configuration's, and answers no call. Owners offer it their plan, and it takes that.
// It must be an owner's, since a node that was given up, or removed, may run on for ever with its old disk.

// lineage is which generation the node belongs to, and which it hears.
type lineage struct {
	cfg *Config
	out *Effects

	generation.Saved // As last written, which may not yet be synced.
	// passedOver names the plan whose copy this boot found and could not use, if any. See RecallPlan.
	passedOver topology.Generation

	foreign map[topology.NodeID]heardGeneration
	offers  map[topology.Generation]offer
	// offeredAt is when each empty peer was last sent this node's plan, and warnedAt each peer of an earlier generation.
	offeredAt, warnedAt map[topology.NodeID]lease.Instant
	// successors are the peers that have shown a generation which comes down from this node's, and have not lost it since.
	// It need not be saved: after a restart the node does not vote until others vouch for it, and it is soon told again.
	successors map[topology.NodeID]topology.Generation
}

type heardGeneration struct {
	generation topology.Generation
	at         lease.Instant
}

type offer struct {
	generation.Saved
	from        topology.NodeID // The last to have made it.
	since, last lease.Instant
}

// Foreign is a peer of another generation.
type Foreign struct {
	Node       topology.NodeID
	Generation topology.Generation
}

// loadLineage takes a disk that has logs and no plan for one from before there were generations.
func loadLineage(cfg *Config, disk Disk, out *Effects) (l lineage, err error) {
	l = lineage{cfg: cfg, out: out}
	l.foreign, l.offers, l.offeredAt = map[topology.NodeID]heardGeneration{}, map[topology.Generation]offer{}, map[topology.NodeID]lease.Instant{}
	l.warnedAt, l.successors = map[topology.NodeID]lease.Instant{}, map[topology.NodeID]topology.Generation{}
	used := func(id topology.ShardID) bool {
		stored := disk.Stored(id)
		return stored.Unchained() || stored.Last > 0 // A node may save states while it waits to hear of its generation.
	}
	logged := disk.Stored(generation.Slot).State
	state := RecallPlan(logged, disk.PeerMarks(), cfg.Cluster)
	if !bytes.Equal(state, logged) {
		out.log(Warn, "a repair has taken this node's log back to before its generation, so it enters that again")
		out.Writes = append(out.Writes, shardlog.Write{Shard: generation.Slot, State: state})
	}
	if state != nil {
		l.Saved, err = generation.DecodeSaved(state)
	} else if slices.ContainsFunc(topology.Shards(cfg.ShardsPerRegion), used) {
		l.Current = generation.Upgraded(cfg.cluster(), cfg.FirstProtocol)
	}
	if _, copied := copiedPlan(disk.PeerMarks()); copied.Name() != l.Current.Name() {
		l.passedOver = copied.Name()
	}
	out.Outbox.generation = l.Current.Name()
	return l, err
}

// applied returns the state with which this node applied its plan, or nil if it took that in another way.
func (l *lineage) applied() []byte {
	if l.empty() || l.Joined || l.Current.Kind == generation.KindUpgraded {
		return nil
	}
	return generation.Saved{Current: l.Current}.Write().State
}

// RecallPlan returns the state of generation.Slot with which a disk starts. That is the one in its log, unless a repair
// has taken the log back to before the node applied its plan. A copy of that state is kept with the marks, outside the log.
//
// The replicas then enter the generation once more. Their logs are prefixes of those that the plan checked,
// and count as having lost data, since a repair changes the incarnation. The plan says nothing of a still earlier generation's logs.
//
// A node whose log went back further runs on beside the copy, which is replaced only some time after it has a generation.
// What it saves meanwhile can look just like a state from before the plan: it is empty and saves a salvage's plan, or it joins
// the parent generation. To recall the copy then would undo that step, so each such state names the copy that it has passed over.
func RecallPlan(logged, marks []byte, cluster string) []byte {
	state, plan := copiedPlan(marks)
	if plan == nil {
		return logged
	}
	isJustBefore := plan.Parent == generation.OfUpgraded(cluster) // That generation has no plan in its log.
	if logged != nil {
		found, err := generation.DecodeSaved(logged)
		leadsToIt := found.Current.Name() == plan.Parent || found.Next.Name() == plan.Generation
		isJustBefore = err == nil && leadsToIt && found.PassedOver != plan.Generation
	}
	if isJustBefore {
		return state
	}
	return logged
}

// copiedPlan returns the state that is kept with the marks, and its plan. That is nil if there is none.
func copiedPlan(marks []byte) ([]byte, *generation.Plan) {
	var saved neighbors
	saved.recallMarks(marks)
	kept, err := generation.DecodeSaved(saved.plan)
	if err != nil {
		return nil, nil
	}
	return saved.plan, kept.Current
}

func (l *lineage) empty() bool { return l.Current == nil }

// admits reports whether to take a packet or a frame of some generation, and notes one that is foreign.
func (l *lineage) admits(from topology.NodeID, theirs topology.Generation, now lease.Instant) bool {
	if later, known := l.successors[from]; known && theirs != later {
		delete(l.successors, from)
	}
	if l.empty() || theirs == 0 || theirs == l.Current.Generation {
		delete(l.foreign, from)
		return true
	}
	l.foreign[from] = heardGeneration{theirs, now}
	if last, warned := l.warnedAt[from]; (!warned || now.Since(last) >= warnGivenUpEvery) && l.Current.LeftBehind(from, theirs) {
		l.warnedAt[from] = now
		l.out.Outbox.addPlan(from, l.Current)
	}
	return false
}

// warnGivenUpEvery is short, since the peer may be taking bets until it hears.
const warnGivenUpEvery = offerEvery / 5

// heedForeign looks in a frame of another generation for a plan that has given this node up.
func (f *fence) heedForeign(frame *Frame) {
	if frame.plan == nil {
		return
	}
	l := &f.node.lineage
	offered, err := generation.DecodeSaved(frame.plan)
	if plan := offered.Current; err != nil || plan.Name() != frame.Generation || !plan.IsFor(l.cfg.Cluster) || !plan.DescendsFrom(l.Current.Name()) {
		return
	}
	if len(l.successors) == 0 && l.Next.Name() != frame.Generation {
		l.out.log(Error, "a salvage has given this node up, so it takes no more bets: stop it, and move its data folder aside", "peer", frame.From.Node, "generation", frame.Generation.String())
	}
	l.successors[frame.From.Node] = frame.Generation
	f.abdicate()
}

func (l *lineage) foreigners(now lease.Instant) (heard []Foreign) {
	if len(l.offers) > 1 { // Either's owners may be no members of the other, and then only this node can name them.
		for _, g := range slices.Sorted(maps.Keys(l.offers)) {
			heard = append(heard, Foreign{l.offers[g].from, g})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.foreign)) {
		if f := l.foreign[id]; now.Since(f.at) < rememberForeignFor {
			heard = append(heard, Foreign{id, f.generation})
		}
	}
	return heard
}

// offerPlan is called on each beat. owns says whether the node holds the lease of any shard.
func (l *lineage) offerPlan(heard *neighbors, owns bool, tokens *registrar, now lease.Instant) {
	for id := range heard.beating() {
		last, offered := l.offeredAt[id]
		if id == l.cfg.Self || heard.get(id).generation != 0 {
			delete(l.offeredAt, id)
		} else if owns && (!offered || now.Since(last) >= offerEvery) {
			l.offeredAt[id] = now
			l.out.Outbox.addPlan(id, l.Current, tokens.trustedOperators()...)
		}
	}
}

func (l *lineage) receiveOffer(f *Frame, now lease.Instant) {
	offered, err := generation.DecodeSaved(f.plan)
	plan := offered.Current
	if err != nil || plan.Name() != f.Generation || !plan.IsFor(l.cfg.Cluster) {
		l.out.log(Error, "dropped a peer's plan, which is not that of its generation", "peer", f.From.Node, "error", err)
		return
	}
	o, known := l.offers[plan.Generation]
	if !known {
		o = offer{Saved: generation.Saved{Current: plan}, since: now}
	}
	o.Trusted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.Trusted, offered.Trusted))))
	o.from, o.last = f.From.Node, now
	l.offers[plan.Generation] = o
}

// soleOffer returns that of the one generation whose owners an empty node hears, or nil. If it hears two, the
// operator has yet to stop the side that was given up, and only the operator knows which that is.
func (l *lineage) soleOffer(now lease.Instant) *generation.Saved {
	maps.DeleteFunc(l.offers, func(_ topology.Generation, o offer) bool { return now.Since(o.last) > 3*offerEvery })
	for _, o := range l.offers {
		if len(l.offers) == 1 && now.Since(o.since) >= weighOfferFor {
			return &o.Saved
		}
	}
	return nil
}

func (l *lineage) save(s generation.Saved) {
	s.PassedOver = l.passedOver
	l.Saved = s
	l.out.Writes = append(l.out.Writes, s.Write())
	l.out.Outbox.generation = s.Current.Name()
	clear(l.offers)
}

// join need not wait for the disk. The log keeps writes in order, so nothing that follows can outlast this one.
func (n *Node) join(offered generation.Saved) {
	plan := offered.Current
	n.out.log(Info, "this node's disk is empty, so it joins the generation of the owners that it hears", "generation", plan.Generation.String())
	n.lineage.save(generation.Joining(offered, n.cfg.TokenHashes))
	n.neighbors.forgetOtherThan(plan.Generation)
	n.neighbors.keepCatchUps(true) // The cluster has run before, perhaps with other machines.
	for _, r := range n.replicas {
		n.wake(r).Upkeep().Join(n.lineage.Start(r.ID(), n.cfg.Self))
	}
	n.registrar.begin(n.lineage.Saved)
}
