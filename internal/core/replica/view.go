package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// View is all that a service sees of its replica, besides the Tenure of one that leads.
// It keeps nothing, so each answer is as of the replica's last event.
type View struct{ *outlook }

// View returns the replica's.
func (r *Replica) View() View { return View{r.outlook} }

// Config returns the replica's own, whose Start changes if its node joins a generation.
func (v View) Config() *Config { return &v.cfg }

// Effects returns where the replica puts the I/O that it asks for.
func (v View) Effects() *Effects { return v.out.Effects }

// Send sends a message in the replica's name.
func (v View) Send(to topology.NodeID, body message.Body) { v.out.send(to, body) }

// The log.

// Ledger is nil at the witness, and during a rebuild. A Listener hears when it changes.
func (v View) Ledger() *ledger.Ledger { return v.release.ledger }

// MayAnswer reports whether the replica has a ledger, and has been vouched for.
func (v View) MayAnswer() bool { return v.release.hasLedger() && v.trust.vouched() }

// MayApply is false without a ledger. It is also false with no room on the disk, since the index must not grow then.
func (v View) MayApply() bool { return v.release.hasLedger() && !v.saver.exhausted }

// Hung reports whether the disk has stopped finishing writes, so that nothing can be applied.
func (v View) Hung() bool { return v.group.hung(v.saver) }

// Extent says how far a log has come, in indexes.
type Extent struct {
	Last       uint64
	Released   uint64 // It may lie beyond Last.
	Applicable uint64 // The last entry that may go into the ledger.
}

// Extent returns that of the replica's log.
func (v View) Extent() Extent { return Extent{v.log.last, v.release.released, v.release.applicable()} }

// Slack returns how many entries a replica may lack, and still count as up to date.
func (v View) Slack() uint64 { return v.release.slack() }

// AppliedEpoch returns the epoch of the last entry in the ledger.
func (v View) AppliedEpoch() topology.Epoch { return v.log.point(v.release.applied()).Epoch }

// Horizon returns the last entry that may be read straight from the disk.
func (v View) Horizon() shardlog.Point { return v.release.horizon() }

// Log returns the log's batches, in memory and on the disk.
func (v View) Log() ledger.Batches { return v.log }

// StoredLog is Log for entries that the disk has left to the stores.
func (v View) StoredLog() ledger.Batches { return &replicaLog{disk: shardlog.WithStores(v.log.disk)} }

// Entry returns a synced entry, unless it has yet to be read from the disk.
func (v View) Entry(index uint64) (shardlog.Entry, bool) {
	if index >= v.log.tailStart() {
		return fromRaft(v.log.cached(index)), true
	}
	entries := v.history.get(ReadReplay, index, v.log.tailStart())
	if len(entries) == 0 {
		return shardlog.Entry{}, false
	}
	if next := index + uint64(len(entries)); next < v.log.tailStart() {
		v.history.get(ReadReplay, next, next+1) // Reads ahead.
	}
	return entries[0], true
}

// DurableIn names the sites that hold an entry which this replica has applied.
func (v View) DurableIn(entry uint64) topology.Sites {
	if entry > v.release.released {
		return 0 // It was applied before a restart, and no owner has said since that it is released.
	}
	here := v.cfg.Self.Site()
	// An owner syncs what it releases, so under an owner in the other region, both have it.
	if owner := v.following.owner.Site(); entry <= v.release.inBoth || owner == here.Other() && v.following.serving {
		return topology.BothRegions
	}
	return topology.Sites(0).With(here).With(topology.Witness)
}

// The owner.

// Epoch returns the newest that the replica has entered.
func (v View) Epoch() topology.Epoch { return v.raft.epoch }

// Tenure returns nil unless the replica leads.
func (v View) Tenure() *Tenure { return (*Tenure)(v.tenure) }

// OwnerAlive reports whether an owner that takes requests has been heard lately.
func (v View) OwnerAlive() bool {
	return v.tenure != nil && v.tenure.deciding() || v.following.serving && v.following.hearsOwner()
}

// ForwardTo returns the owner to pass requests to, if they should be passed on now.
func (v View) ForwardTo() topology.NodeID {
	if !v.following.open || v.release.farBehind() { // If it is behind, the answers may be in what it has yet to apply.
		return 0
	}
	heldUp := v.group.node(v.cfg.Self).Delayed() || v.group.node(v.following.owner).Narrow()
	if heldUp && v.log.last+v.release.lag() < v.release.released { // Its calls would expire before their records came.
		return 0
	}
	return v.following.owner
}

// CutOff is true once the replicas in both other sites have long been silent, since no site can elect an owner alone.
// A bet that waited here would go to the other region only after a hedge, with half of its 250 ms spent.
func (v View) CutOff() bool {
	if v.OwnerAlive() {
		return false
	}
	var heardAt lease.Instant // It stays zero if the node has only just started.
	for _, p := range v.group.peers {
		if p.node.Site() != v.cfg.Self.Site() {
			heardAt = max(heardAt, v.group.node(p.node).HeardAt)
		}
	}
	return heardAt != 0 && v.now.Awake.Since(heardAt) >= downAfter
}

// OutOfTouch reports whether the replica hears no owner, no majority, and nobody who hears one.
func (v View) OutOfTouch() bool { return !v.following.hearsOwner() && v.group.cutOff() }

// Lapsed reports whether the replica leads, and expects its lease back at any moment. Calls stay in the
// queue meanwhile.
func (v View) Lapsed() bool { return v.leading() != nil && v.tenure.lapsed() }

// OwnerIsFull reports whether the owner that the replica follows refuses bets for lack of disk.
func (v View) OwnerIsFull() bool { return v.following.ownerFull }

// WidePathAcross reports whether the owner is in the other region, and the path to it is not narrow.
func (v View) WidePathAcross() bool {
	owner := v.following.owner
	return owner.Site() == v.cfg.Self.Site().Other() && !v.group.node(owner).Narrow()
}

// ClockCheckedAfter is for a bet with a notAfter. See group.clockCheckedAfter.
func (v View) ClockCheckedAfter(seenBy [2]topology.NodeID) lease.Instant {
	return v.group.clockCheckedAfter(seenBy)
}

// Seconder returns the neighbour whose clock an owner in the other region needs too, beside this
// replica's and those of its own region, to make a majority. It is zero if it needs none, or none is prompt.
func (v View) Seconder(owner topology.NodeID) topology.NodeID {
	self, members := v.cfg.Self, v.group.members
	if owner.Site() != self.Site().Other() || members.Majority(func(n topology.NodeID) bool { return n == self || n.Site() == owner.Site() }) {
		return 0
	}
	for _, n := range members.Voters {
		if n != self && n.Site() == self.Site() && v.group.node(n).Prompt() {
			return n
		}
	}
	return 0
}

// ClockAgrees is for the reading that comes with forwarded bets. See group.clockAgrees.
func (v View) ClockAgrees(peer topology.NodeID, wall schema.Micros) bool {
	return v.group.clockAgrees(peer, wall)
}

// WallTime returns this node's clock if a majority agrees with that, and otherwise a time that most clocks have reached.
func (v View) WallTime() schema.Micros {
	now, _ := v.group.decisionTime()
	return now
}

// WhyWaiting explains an Unavailable answer.
func (v View) WhyWaiting() string { return v.whyWaiting() }
