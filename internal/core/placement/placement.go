// Package placement decides which nodes keep a shard, and which should own it.
// It is a pure function of the node list, so every node reaches the same answer
// without asking.
package placement

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Layout is the shape of a cluster.
type Layout struct {
	Nodes  []topology.NodeID
	Copies int // Full replicas of a shard in each region.
	Seats  int // Voters of a shard at the witness.
}

// Replicas lists a shard's voters in the order in which they should own it: the
// home region's, then the other region's, then the witness's.
//
// Shards go round-robin over each site's nodes, so each node owns an equal share. The second
// copies lie at varying distances from the first, so a dead node's shards spread over all the
// other nodes of its site.
func (l Layout) Replicas(shard topology.ShardID) []topology.NodeID {
	home, n := shard.Home(), shard.Number()
	return slices.Concat(
		l.pick(home, n, l.Copies),
		l.pick(home.Other(), n, l.Copies),
		l.pick(topology.Witness, 2*n+int(home), l.Seats),
	)
}

// pick returns count of a site's nodes for the nth shard of the round-robin.
func (l Layout) pick(site topology.Site, nth, count int) []topology.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(l.Nodes), func(n topology.NodeID) bool { return n.Site() != site })
	slices.Sort(nodes)
	first, lap := nth%len(nodes), nth/len(nodes)
	others := slices.Concat(nodes[first+1:], nodes[:first])
	picked := []topology.NodeID{nodes[first]}
	for i := range count - 1 {
		picked = append(picked, others[(lap+i)%len(others)])
	}
	return picked
}
