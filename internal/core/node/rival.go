package node

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// rival is a peer's copy of the registry that has a newer stamp than this node's, but has parted from it: see
// registry.PartedFrom. If a node that was given up brought it, it may have tokens that have since been
// revoked. So only the log can settle which of the two stands.
type rival struct {
	copy *registry.Registry // Nil once that is settled.
	from topology.NodeID

	settling  bool
	noting    bool
	overruled registry.Stamp // That of the last rival which the log turned out not to have.
}

// receiveRegistry takes the copy that a peer gossips. The peer goes on sending it for as long as it is the newer.
func (n *Node) receiveRegistry(from topology.NodeID, encoded []byte) {
	g := &n.registrar
	r := g.receive(encoded)
	if r == nil {
		return
	}
	if r.Stamp != g.rival.overruled {
		g.rival.copy = r
		g.rival.from = from
	}
	n.settleRival(r.Stamp)
}

// settleRival reads the log. If that has not reached the rival, it records a change, to replace the rival wherever it
// is. The owner has by then heard of the rival's epoch, if that node keeps the shard, and has moved beyond it.
func (n *Node) settleRival(stamp registry.Stamp) {
	g := &n.registrar
	if g.rival.settling {
		return
	}
	g.rival.settling = true
	g.confirm(func(err error) {
		g.rival.settling = false
		if err != nil {
			return
		}
		g.rival.copy = nil
		if !stamp.Newer(g.newest.Stamp) {
			return
		}
		if stamp == g.rival.overruled && (g.rival.noting || g.ownerEpoch <= stamp.Epoch) {
			return // The first note may have come too early. Another helps only once the owner has passed the rival.
		}
		g.rival.overruled = stamp
		g.rival.noting = true
		g.out.log(Warn, "a peer has a copy of the registry that a recovery gave up", "peer", g.rival.from)
		note := registry.Change{Kind: registry.Noted, By: g.cfg.Self.String(), Detail: "a node returned with changes that a recovery had given up"}
		n.Amend(note, func(err error) {
			g.rival.noting = false
			if err != nil {
				g.rival.overruled = registry.Stamp{} // So that the next gossip starts again.
			}
		})
	})
}

// adoptRivalUnless is for a recovery, which keeps the changes that any remaining node knows of.
func (g *registrar) adoptRivalUnless(givenUp func(topology.NodeID) bool) {
	if g.rival.copy != nil && !givenUp(g.rival.from) {
		g.adopt(g.rival.copy)
	}
	g.rival.copy = nil
}

// doubtOwnCopy is for a peer whose copy has an older stamp. This node's own may be the rival, which only the log can tell.
func (g *registrar) doubtOwnCopy(theirs registry.Stamp) {
	if g.doubtsOwn || !g.newest.PartedFrom(theirs) {
		return
	}
	g.doubtsOwn = true
	g.confirm(func(error) { g.doubtsOwn = false })
}

// dropIfGivenUp replaces the copy that this node kept when a read began with what the owner's log has, if that copy is
// a rival whose epoch the owner has not reached. No change could ever replace it, so it would miss every revocation.
//
// This is the only way in which a node's stamp goes back. A copy that a recovery kept is safe, since that passed its epoch.
func (g *registrar) dropIfGivenUp(kept, logged *registry.Registry) {
	if kept != g.newest || kept.Epoch <= g.ownerEpoch || !kept.PartedFrom(logged.Stamp) {
		return
	}
	g.out.log(Warn, "a recovery gave up this node's copy of the registry, so it takes the log's")
	g.take(logged)
}
