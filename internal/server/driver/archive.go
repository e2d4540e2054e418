package driver

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/server/host"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// openStore returns nil if the node's site has none.
func openStore(o Options) (archive.Store, error) {
	address, ok := o.Config.Archive[o.Self.Site()]
	if !ok {
		return nil, nil
	}
	return address.Open(o.Self.String())
}

func (d *Driver) newArchiver(store archive.Store) *archive.Archiver {
	return archive.New(archive.Options{
		Cluster: d.Config.Cluster, Shards: d.Config.Shards, Self: d.Self,
		Store: store, Node: archiveNode{d.host, d.Feed}, Disk: d.host.Disk.Shelf(),
		Now: time.Now, Sleep: pause.For, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: d.Log,
	})
}

// Archive returns nil if the node's site has no store.
func (d *Driver) Archive() *archive.Status {
	if d.archiver == nil {
		return nil
	}
	return d.archiver.Status()
}

// archiveNode implements archive.Node.
type archiveNode struct {
	*host.Host
	feed *feed.Fetcher
}

func (n archiveNode) Confirm(ctx context.Context, ids []topology.ShardID) map[topology.ShardID]uint64 {
	wants, ends := make([]feed.Want, len(ids)), map[topology.ShardID]uint64{}
	for i, id := range ids {
		wants[i] = feed.Want{Shard: id, Generation: n.Status().Plan.Name(), End: true}
	}
	for i, x := range n.feed.Fetch(ctx, wants) {
		if x.Problem == "" && x.Horizon.Index > 0 {
			ends[ids[i]] = x.Horizon.Index
		}
	}
	return ends
}
