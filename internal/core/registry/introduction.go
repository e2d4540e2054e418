package registry

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Introduction is what a node that was added says of itself when it calls. Nodes get a newer registry only from
// those that they know. So one that missed an add needs this, if all whom it knew are gone or down.
//
// The caller's certificate proves that an operator issued it that name, and the transport checks that first.
type Introduction struct {
	Node        topology.NodeID
	PeerAddress string
	Generation  topology.Generation // As Registry.Generation.
	AsOf        Stamp
	// Certified is when that certificate was issued, to the second. The reader fills it in.
	Certified schema.Micros
}

// Introduce returns what r says of a member that was added. Founders need no introduction.
func (r *Registry) Introduce(id topology.NodeID) (in Introduction, added bool) {
	address := r.Node(id).PeerAddress
	return Introduction{Node: id, PeerAddress: address, Generation: r.Generation, AsOf: r.Stamp}, address != ""
}

// IsNews reports whether an introduction tells of an add that r has missed. A certificate outlasts a removal, so a name
// that r has as removed is believed only under one that an operator has issued since, as node add does when it uses a name again.
func (r *Registry) IsNews(in Introduction) bool {
	const second = 1_000_000
	removedAt := r.Node(in.Node).RemovedAt
	reissued := removedAt != 0 && in.Certified+second > removedAt
	if in.PeerAddress == "" || r.Knows(in.Node) && !reissued {
		return false
	}
	// A reader with no changes may be on an empty disk, and so of no generation yet.
	return in.Generation == r.Generation && in.AsOf.Newer(r.Stamp) || r.Generation == 0 && r.Stamp == Stamp{}
}
