package survey

import (
	"cmp"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// outsiders returns the contact points that answer with a disk of the list's generation, and that the list lacks.
// The list may be old: a node that has lost its registry goes back to the members that its generation began with.
//
// Only a member is given a generation, so one that the list has forgotten counts as a member. One that the list calls removed
// does not. But it may have been added again since, and have the best log that is left, so a salvage takes it.
func outsiders(listed *pb.GetStatusResponse, contacts []Node) (forgotten, removed []Node) {
	seen := make(map[string]bool)
	for _, member := range listed.Nodes {
		seen[member.Name] = true
	}
	for _, n := range contacts {
		sameLedger := n.status.GetCluster() == listed.Cluster && !n.generation().IsZero() && n.generation().ID() == listed.Generation.GetId()
		if !sameLedger || seen[n.status.Node] {
			continue
		}
		n.Name, n.Generation = n.status.Node, n.generation().ID()
		n.Site, seen[n.Name] = n.id().Site().String(), true
		if !slices.Contains(listed.RemovedNodes, n.Name) {
			n.unlisted = true
			forgotten = append(forgotten, n)
		} else if n.holdsEntries() {
			n.summarize()
			removed = append(removed, n)
		}
	}
	return forgotten, removed
}

func inOrder(nodes []Node) []Node {
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.id(), b.id()) })
	return nodes
}

func (n *Node) id() topology.NodeID {
	id, _ := topology.ParseNode(n.Name) // A node gave the name.
	return id
}
