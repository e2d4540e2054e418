package registry

import "github.com/kestrel-odds/homeward/internal/base/topology"

// Introduction is what a node that was added says of itself when it calls. Nodes get a newer registry only from
// those that they know. So one that missed an add needs this, if all whom it knew are gone or down.
//
// The caller's certificate proves that an operator issued it that name, and the transport checks that first.
type Introduction struct {
	Node        topology.NodeID
	PeerAddress string
	Generation  topology.Generation // As Registry.Generation.
	AsOf        Stamp
}

// Introduce returns what r says of a member that was added. Founders need no introduction.
func (r *Registry) Introduce(id topology.NodeID) (in Introduction, added bool) {
	address := r.Node(id).PeerAddress
	return Introduction{id, address, r.Generation, r.Stamp}, address != ""
}

// IsNews reports whether an introduction tells of an add that r has missed. A certificate outlasts a removal, so a
// node that r has as removed never talks its way back in. If its name has been used again, a member must say so.
func (r *Registry) IsNews(in Introduction) bool {
	if in.PeerAddress == "" || r.Knows(in.Node) {
		return false
	}
	// A reader with no changes may be on an empty disk, and so of no generation yet.
	return in.Generation == r.Generation && in.AsOf.Newer(r.Stamp) || r.Generation == 0 && r.Stamp == Stamp{}
}
