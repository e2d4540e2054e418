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
// Shards are dealt round each site's nodes like cards, so each node owns an
// equal share. The second copies are dealt at varying distances from the first,
// so a dead node's shards spread over all of its neighbours.
func (l Layout) Replicas(shard topology.ShardID) []topology.NodeID {
	home, n := shard.Home(), shard.Number()
	return slices.Concat(
		l.deal(home, n, l.Copies),
		l.deal(home.Other(), n, l.Copies),
		l.deal(topology.Witness, 2*n+int(home), l.Seats),
	)
}

// deal picks count of a site's nodes for the given turn.
func (l Layout) deal(site topology.Site, turn, count int) []topology.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(l.Nodes), func(n topology.NodeID) bool { return n.Site() != site })
	slices.Sort(nodes)
	first, lap := turn%len(nodes), turn/len(nodes)
	others := slices.Concat(nodes[first+1:], nodes[:first])
	picked := []topology.NodeID{nodes[first]}
	for i := range count - 1 {
		picked = append(picked, others[(lap+i)%len(others)])
	}
	return picked
}
