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

// openStores returns the site's own store, and a library of that and the other region's. Both are nil if the site has none.
func openStores(ctx context.Context, o Options) (archive.Store, *archive.Library, error) {
	own, ok := o.Config.Archive[o.Self.Site()]
	if !ok {
		return nil, nil, nil
	}
	addresses := []archive.Address{own}
	for _, other := range o.Config.Archive {
		if other != own { // One path that is two shares leads only to this region's.
			addresses = append(addresses, other)
		}
	}
	var readers []archive.Store
	for _, address := range addresses {
		reader, err := address.OpenToRead()
		if err != nil {
			return nil, nil, err
		}
		readers = append(readers, reader)
	}
	store, err := own.Open(o.Self.String())
	return store, archive.NewLibrary(ctx, o.Config.Cluster, readers...), err
}

func (d *Driver) newArchiver(store archive.Store, library *archive.Library) *archive.Archiver {
	return archive.New(archive.Options{
		Cluster: d.Config.Cluster, Shards: d.Config.Shards, Self: d.Self, KeepLocal: d.Config.Keeps(),
		Store: store, Library: library, Node: archiveNode{d.host, d.Feed}, Disk: d.host.Disk.Shelf(),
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

func (n archiveNode) Confirm(ctx context.Context, ids []topology.ShardID) map[topology.ShardID]archive.Confirmation {
	wants, ends := make([]feed.Want, len(ids)), map[topology.ShardID]archive.Confirmation{}
	for i, id := range ids {
		wants[i] = feed.Want{Shard: id, Generation: n.Status().Plan.Name(), End: true}
	}
	for i, x := range n.feed.Fetch(ctx, wants) {
		if x.Problem == "" && x.Horizon.Index > 0 {
			ends[ids[i]] = archive.Confirmation{End: x.Horizon.Index, Redundant: x.Redundant}
		}
	}
	return ends
}
