package node

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// noticeTime lets peers and clients learn new routes, before the old ones close.
	noticeTime = 300 * time.Millisecond
	// heirWait allows for an heir that has itself just restarted, and has yet to settle.
	heirWait = settle + 2*time.Second
)

// Leave readies the node to be stopped without anyone waiting for a lease. It
// stops being ready, has its peers route calls elsewhere, and hands over its
// shards. It goes on answering and voting until it is closed.
func (n *Node) Leave() {
	ctx, cancel := context.WithTimeout(context.Background(), heirWait)
	defer cancel()
	n.leaving.Store(true)
	n.eachShard(func(s *shard.Shard, _ shard.Time) { s.Leave() })
	for wait := noticeTime; n.pause(ctx, wait) == nil; wait = describeEvery {
		if !slices.ContainsFunc(n.router.plan.Load().routes, n.stillNeeded) {
			n.Log.Info("handed over every shard that another replica can take")
			return
		}
	}
	n.Log.Warn("stopping before every shard has another owner")
}

// stillNeeded reports whether a shard is yet to be handed over, or is being. The
// heir may need this node's vote, and its copy of the grant.
func (n *Node) stillNeeded(r route) bool {
	status := n.replicas[n.slot(r.Shard)].status.Load()
	if r.Owner == n.Self || status != nil && status.Owner == n.Self {
		return status != nil && status.Replaceable
	}
	return r.Owner == 0 && time.Since(r.ownerLostAt) < n.Config.Lease
}
