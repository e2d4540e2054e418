package node

import (
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// After two recoveries that knew nothing of each other, nodes can have copies of the registry of which neither
// came from the other: see registry.Rivals. Either may have tokens that the other has revoked, and their stamps
// say nothing. So nodes with rival copies renew no lease for each other, and each reads the log and takes what that has.
//
// Only a recovery changes the log for the sake of such a copy. It keeps what any remaining node knows to be taken away.
//
// A recovery that may lose changes also writes a note of whom it gave up. Those nodes may have changes that the others never
// saw, such as the removal of a node that is now a voter again. After the note their copies cannot pass for later ones.

// rival is a peer's copy that is a rival of this node's.
type rival struct {
	copy *registry.Registry // Nil once that is settled.
	from topology.NodeID

	// confirmed is a rival whose sender had just read the log, if one has come since this node's last read. It becomes
	// unsettled if that read fails. The node then talks to its members too: the log's owner may be one that only a
	// change which was given up has removed. Without such a word, the rival may be the one that missed a removal.
	confirmed *registry.Registry
	unsettled *registry.Registry

	standsUntil lease.Instant // This node has settled a rival, and until then says that its own copy is confirmed.

	settling  bool
	overruled registry.Stamp // That of the last rival with a newer stamp, which the log turned out not to have.
}

// covers reports whether a copy with one stamp is sure to have every change that a copy with another has.
// Within an era there is one log. Between eras, stamps prove nothing.
func covers(ours, theirs registry.Stamp) bool {
	return ours.Epoch.Era() == theirs.Epoch.Era() && !theirs.Newer(ours)
}

// receiveRegistry takes the copy that a peer gossips. The peer goes on sending it until this node's covers it.
func (g *registrar) receiveRegistry(from topology.NodeID, encoded []byte) {
	g.noticeElection()
	switch r, err := registry.Decode(encoded, g.cfg.Cluster); {
	case err != nil:
		g.out.log(Error, "dropped a registry from a peer", "error", err)
	case registry.Rivals(r, g.newest), g.doubts(from, r):
		g.rival.copy = r
		g.rival.from = from
		if registry.IsConfirmed(encoded) {
			g.rival.confirmed = r
		}
		g.settleRival(r)
	default:
		g.adopt(r)
	}
}

// doubts stands in for a recovery's note until that is written. Before the election nothing has been given up, and a
// revocation must not wait. But a removal may be of a node that is about to be a voter again.
func (g *registrar) doubts(from topology.NodeID, r *registry.Registry) bool {
	return slices.Contains(g.kept.Without, from) && r.Newer(g.newest.Stamp) && (g.begun || g.newest.MissedRemoval(r))
}

// noticeElection looks for an era that is new since this node was told of a recovery. A node that returns with another copy brings its own.
func (g *registrar) noticeElection() {
	if len(g.kept.Without) == 0 {
		return
	}
	for _, theirs := range g.neighbors.beating() {
		era := theirs.state(g.cfg.slotOfMarket(registry.Market)).epoch.Era()
		if !era.Plain() && !slices.Contains(g.kept.Heard, era) && covers(g.newest.Stamp, theirs.registry) {
			g.begun = true
		}
	}
}

// awaitsNote has the log's owner keep it from those whom a recovery named, until the log says so. Every change begins
// with such a read, so a node that was given up learns of that before it can merge its copies, or write a note of its own.
func (g *registrar) awaitsNote(from topology.NodeID, req *ledger.Request) bool {
	return req.Market == registry.Market && req.Op == ledger.Read && !req.Local && g.keepsLogFrom(from)
}

func (g *registrar) keepsLogFrom(id topology.NodeID) bool {
	return slices.Contains(g.kept.Without, id) && !g.recorded && !g.noteStuck
}

// settleRival reads the log, which replaces this node's copy if that is the one that was given up.
func (g *registrar) settleRival(r *registry.Registry) {
	if g.rival.settling {
		return
	}
	g.rival.settling = true
	g.confirm(func(err error) {
		g.rival.settling = false
		g.rival.unsettled = g.rival.confirmed
		g.rival.confirmed = nil
		if err != nil {
			g.settleRival(g.rival.copy) // Its node may have gone, and a later recovery must not find it here.
			return
		}
		g.rival.copy = nil
		g.rival.unsettled = nil
		g.rival.standsUntil = g.asker.now.Add(confirmTimeout)
		if r.Newer(g.newest.Stamp) && r.Stamp != g.rival.overruled {
			g.rival.overruled = r.Stamp
			g.out.log(Warn, "a peer has a copy of the registry that a recovery gave up", "peer", g.rival.from)
		}
	})
}

// dropIfGivenUp replaces this node's copy with what the owner's log has, if the copy is a rival of that with a
// newer stamp. It would miss every revocation. This is the only way in which a node's stamp goes back.
func (g *registrar) dropIfGivenUp(logged *registry.Registry) {
	if g.newest.Newer(logged.Stamp) && registry.Rivals(g.newest, logged) && !g.owes(logged) {
		g.out.log(Warn, "a recovery gave up this node's copy of the registry, so it takes the log's")
		g.take(logged)
	}
}

// keepCopies is for a recovery. It sets aside this node's copy, and its rival unless that is from a node that is
// given up, until the log is known to have what it must of them. They are saved with the registry. It returns the latest of their epochs.
// p is the permission as it applies to the registry's shard.
func (n *Node) keepCopies(p lease.Permission) (latest topology.Epoch) {
	g := &n.registrar
	copies := slices.Clone(g.kept.Copies) // What an earlier recovery set aside stays, although its node may have been lost since.
	rival := g.rival.copy
	if rival != nil && !p.GivesUp(g.rival.from) {
		copies = append(copies, rival.WithoutLostRemovals(g.newest))
		if !registry.Rivals(rival, g.newest) { // It was only doubted, and its node is no longer named.
			g.adopt(rival)
		}
	}
	own := g.newest
	if i := slices.IndexFunc(g.kept.Copies, func(r *registry.Registry) bool { return r.Stamp == own.Stamp }); i >= 0 {
		own = g.kept.Copies[i] // The rival may be from the very recovery that has yet to merge it.
	} else if rival != nil && g.rivalRemains(p) {
		own = own.WithoutLostRemovals(rival)
	}
	g.kept.Copies = []*registry.Registry{own}
	for _, r := range copies {
		same := func(other *registry.Registry) bool { return other.Stamp == r.Stamp }
		if registry.Rivals(r, g.newest) && !slices.ContainsFunc(g.kept.Copies, same) {
			g.kept.Copies = append(g.kept.Copies, r)
		}
	}
	for _, r := range g.kept.Copies {
		latest = max(latest, r.Epoch)
	}
	for _, theirs := range n.neighbors.beating() {
		if era := theirs.state(n.cfg.slotOfMarket(registry.Market)).epoch.Era(); !slices.Contains(g.kept.Heard, era) {
			g.kept.Heard = append(slices.Clip(g.kept.Heard), era)
		}
	}
	if p.AcceptLoss {
		g.kept.Without = slices.Compact(slices.Sorted(slices.Values(p.Without)))
	} else { // A node that is no longer named has come back in time.
		g.kept.Without = slices.DeleteFunc(slices.Clone(g.kept.Without), func(id topology.NodeID) bool { return !p.GivesUp(id) })
	}
	g.begun = false
	g.recorded = false
	g.noteStuck = false
	g.bookmark = new(bookmark)
	if latest == 0 && len(g.kept.Without) == 0 { // Nobody has changed them.
		g.kept = registry.Kept{}
	} else if !g.merging {
		n.mergeKept()
	}
	g.publishAndSave()
	return latest
}

// rivalRemains reports whether a recovery leaves any node with a copy of the rival's era. A node that runs does so even if it is named.
func (g *registrar) rivalRemains(p lease.Permission) bool {
	for _, theirs := range g.neighbors.beating() {
		if theirs.registry.Epoch.Era() == g.rival.copy.Epoch.Era() {
			return true
		}
	}
	return !p.GivesUp(g.rival.from)
}

func (g *registrar) keptAreSaved() bool {
	a, b := g.kept, g.savedKept
	return slices.Equal(a.Copies, b.Copies) && slices.Equal(a.Without, b.Without) && slices.Equal(a.Heard, b.Heard)
}

// noticeRecovery is shown each entry that the owner sends. If another recovery than the one that this node was told of
// has given it up, its copies count for nothing. Its own may name it too, for the data that it has lost.
func (g *registrar) noticeRecovery(e registry.Entry) {
	for _, c := range e.Changes {
		if len(g.kept.Copies) == 0 || len(c.Without) == 0 || c.Cluster != g.cfg.Cluster || !g.kept.Predates(e) {
			continue
		}
		g.recorded = true
		if slices.Contains(c.Without, g.cfg.Self) && !slices.Equal(c.Without, g.kept.Without) {
			g.out.log(Warn, "a recovery gave this node up, so it drops the copies of the registry that it was to merge")
			g.kept = registry.Kept{}
			g.publishAndSave()
		}
	}
}

// resumeMerge is for a node that was stopped before its merge. Without the rival's lease it would ignore another recovery.
func (n *Node) resumeMerge() {
	g := &n.registrar
	for _, r := range g.kept.Copies {
		if registry.Rivals(r, g.newest) {
			g.rival.copy = r
			g.settleRival(r)
		}
	}
	if len(g.kept.Copies) > 0 {
		n.mergeKept()
	}
}

// mergeKept goes on until the log lacks nothing of the copies that were kept, and says whom the recovery gave
// up. Any change first merges them. Its first read is of the whole log, since the node's own copy may be past such a note.
func (n *Node) mergeKept() {
	g := &n.registrar
	g.merging = true
	g.readLog(reading{deadline: g.asker.now.Add(confirmTimeout)}, func(r *registry.Registry, _ uint64, err error) {
		again := func(error) { g.asker.after(confirmGap, n.mergeKept) }
		note := registry.Change{Kind: registry.Noted, By: g.cfg.Self.String(), Without: g.kept.Without}
		note.Detail = "the registry was recovered"
		switch {
		case err != nil:
			again(err)
		case !g.recorded && (len(note.Without) > 0 || g.owes(g.newest)): // A log that is older than two rivals owes neither, until it is changed.
			n.Amend(note, func(err error) {
				if slices.Equal(note.Without, g.kept.Without) && (err == nil || errors.Is(err, registry.ErrRefused)) {
					g.recorded = true
				}
				g.noteStuck = g.noteStuck || errors.Is(err, errUnsettled)
				again(err)
			})
		case g.owes(r.Whole()):
			n.Amend(registry.Change{Kind: registry.Noted, By: g.cfg.Self.String(), Detail: "a recovery merged two copies of the registry"}, again)
		default:
			g.adopt(r)
			g.kept = registry.Kept{}
			g.merging = false
			g.publishAndSave()
		}
	})
}

// owes reports whether r lacks something of the copies that were kept.
func (g *registrar) owes(r *registry.Registry) bool {
	return slices.ContainsFunc(g.kept.Copies, func(kept *registry.Registry) bool {
		_, lacks := r.NextToMerge(kept)
		return lacks
	})
}

// nextToWriteAgain returns a change that a recovery has given up, and that must come before any new one. r is from the log.
func (g *registrar) nextToWriteAgain(r *registry.Registry) (registry.Change, bool) {
	own := g.newest
	if registry.Rivals(own, r.Whole()) {
		own = r.Whole()
	}
	if c, lost := r.NextToRestore(own); lost {
		return c, true
	}
	for _, kept := range g.kept.Copies {
		if c, lacks := r.NextToMerge(kept); lacks {
			return c, true
		}
	}
	return registry.Change{}, false
}
