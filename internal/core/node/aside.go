package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A node gives up a log only as it stops, with a shard.Overruled. Its host then sets aside that log, or the whole disk.

// OthersHoldAllBut reports whether a node could lose its whole disk, and take nothing with it but its log of one shard. Each
// other log that it has must be behind that of an owner in a region, whose disk is verified. It may be called after the node has failed.
func OthersHoldAllBut(n *Node, id topology.ShardID) bool {
	for slot, r := range n.replicas {
		route, end := &n.router.routes[slot], r.Upkeep().End()
		if r.ID() == id || end.Index == 0 {
			continue
		}
		h := n.neighbors.last(route.Owner)
		if route.Owner == n.cfg.Self || !route.Owner.Site().IsRegion() || h == nil || !h.verified || route.Epoch < end.Epoch {
			return false
		}
	}
	return true
}

// answerTime lets the answer to a command leave, before the node stops for it.
const answerTime = 100 * time.Millisecond

// setAside stops the node for the first of some logs that it has. The command asks again for the rest.
func setAside(replicas []*replica, ends map[topology.ShardID]lease.LogEnd) {
	for _, r := range replicas {
		if end, ok := ends[r.ID()]; ok {
			r.Upkeep().SetAside(shard.Point(end))
		}
	}
}
