package registry

import "github.com/kestrel-odds/homeward/internal/base/topology"

// Introduction is a member's word that a node had been added, as of some change. Nodes get a newer
// registry only from those that they know. So one that missed an add needs this, if all whom it knew are gone.
type Introduction struct {
	Node        topology.NodeID
	PeerAddress string
	AsOf        Stamp
}

// Introduce returns what r says of a member that was added. Founders need no introduction.
func (r *Registry) Introduce(id topology.NodeID) (in Introduction, added bool) {
	address := r.Node(id).PeerAddress
	return Introduction{id, address, r.Stamp}, address != ""
}

// IsNews reports whether an introduction tells of an add that r has missed. One that is no later than
// r counts for nothing, or a removed node could talk its way back in. Nor does one from a rival undo a removal,
// since its stamp may be the newer although it is the rival that missed the removal.
func (r *Registry) IsNews(in Introduction) bool {
	if r.Knows(in.Node) && r.Node(in.Node).State == Removed && r.PartedFrom(in.AsOf) {
		return false
	}
	return in.AsOf.Newer(r.Stamp) && in.PeerAddress != r.Node(in.Node).PeerAddress
}

// TakesWordOf reports whether a reader that has r believes what signer introduces. It believes a member, and itself:
// it signed from a registry that it has since lost, and the one that it has now may be from before its own add.
func (r *Registry) TakesWordOf(signer, reader topology.NodeID) bool {
	return signer == reader || r.Node(signer).State != Removed
}
