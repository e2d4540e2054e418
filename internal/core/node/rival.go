package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// After two recoveries that knew nothing of each other, nodes can have copies of the registry of which neither
// came from the other: see registry.Rivals. Either may have tokens that the other has revoked, and their stamps
// say nothing. So nodes with rival copies renew no lease for each other, and each reads the log and takes what that has.
//
// Only a recovery changes the log for the sake of such a copy. It keeps what any remaining node knows to be taken away.

// rival is a peer's copy that is a rival of this node's.
type rival struct {
	copy *registry.Registry // Nil once that is settled.
	from topology.NodeID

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
	switch r, err := registry.Decode(encoded, g.cfg.Cluster); {
	case err != nil:
		g.out.log(Error, "dropped a registry from a peer", "error", err)
	case registry.Rivals(r, g.newest):
		g.rival.copy = r
		g.rival.from = from
		g.settleRival(r)
	default:
		g.adopt(r)
	}
}

// settleRival reads the log, which replaces this node's copy if that is the one that was given up.
func (g *registrar) settleRival(r *registry.Registry) {
	if g.rival.settling {
		return
	}
	g.rival.settling = true
	g.confirm(func(err error) {
		g.rival.settling = false
		if err != nil {
			g.settleRival(g.rival.copy) // Its node may have gone, and a later recovery must not find it here.
			return
		}
		g.rival.copy = nil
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
func (n *Node) keepCopies(givenUp func(topology.NodeID) bool) (latest topology.Epoch) {
	g := &n.registrar
	begun := len(g.kept) > 0
	copies := slices.Clone(g.kept) // What an earlier recovery set aside stays, although its node may have been lost since.
	if g.rival.copy != nil && !givenUp(g.rival.from) {
		copies = append(copies, g.rival.copy)
	}
	g.kept = []*registry.Registry{g.newest}
	for _, r := range copies {
		same := func(other *registry.Registry) bool { return other.Stamp == r.Stamp }
		if registry.Rivals(r, g.newest) && !slices.ContainsFunc(g.kept, same) {
			g.kept = append(g.kept, r)
		}
	}
	for _, r := range g.kept {
		latest = max(latest, r.Epoch)
	}
	if latest == 0 { // Nobody has changed them.
		g.kept = nil
	} else if !begun {
		n.mergeKept()
	}
	g.publishAndSave()
	return latest
}

func (g *registrar) keptAreSaved() bool { return slices.Equal(g.kept, g.savedKept) }

// resumeMerge is for a node that was stopped before its merge. Without the rival's lease it would ignore another recovery.
func (n *Node) resumeMerge() {
	g := &n.registrar
	for _, r := range g.kept {
		if registry.Rivals(r, g.newest) {
			g.rival.copy = r
			g.settleRival(r)
		}
	}
	if len(g.kept) > 0 {
		n.mergeKept()
	}
}

// mergeKept goes on until the log lacks nothing of the copies that were kept. Any change first merges them.
func (n *Node) mergeKept() {
	g := &n.registrar
	g.readFromOwner(func(r *registry.Registry, _ uint64, err error) {
		again := func(error) { g.asker.after(confirmGap, n.mergeKept) }
		switch {
		case err != nil:
			again(err)
		case g.owes(r.Whole()):
			n.Amend(registry.Change{Kind: registry.Noted, By: g.cfg.Self.String(), Detail: "a recovery merged two copies of the registry"}, again)
		default:
			g.adopt(r)
			g.kept = nil
			g.publishAndSave()
		}
	})
}

// owes reports whether r lacks something of the copies that were kept.
func (g *registrar) owes(r *registry.Registry) bool {
	return slices.ContainsFunc(g.kept, func(kept *registry.Registry) bool {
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
	for _, kept := range g.kept {
		if c, lacks := r.NextToMerge(kept); lacks {
			return c, true
		}
	}
	return registry.Change{}, false
}
