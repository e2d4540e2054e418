package node

import (
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// learnOrigin waits until some replica can show its first entry, which is where a
// restore leaves its note.
func (n *Node) learnOrigin() {
	for n.Self.Site().IsRegion() && n.pause(n.ctx, describeEvery) == nil {
		for _, st := range n.replicaStatuses() {
			_, log := n.disk.Replica(st.Shard)
			if first := feed.Read(&st, log, shard.Point{}, 0).Entries; len(first) > 0 {
				n.origin.Store(new(first[0].Origin()))
				return
			}
		}
	}
}
