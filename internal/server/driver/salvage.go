package driver

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// storePatience is less than a salvage waits for a step, so that it learns of a store that hangs, and goes on.
const storePatience = 10 * time.Second

// obeyForStore takes a salvage's step about either region's store. The node's loop has no part in it.
func (d *Driver) obeyForStore(ctx context.Context, req generation.Request) (generation.Reply, error) {
	remains, opened := d.remains.Load(req.Store)
	if !opened {
		fresh, err := d.openRemains(req.Store)
		if fresh == nil {
			return generation.Reply{}, err
		}
		remains, _ = d.remains.LoadOrStore(req.Store, fresh)
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	return remains.(*archive.Remains).Obey(ctx, req)
}

// openRemains returns nil if the region has no store.
func (d *Driver) openRemains(region topology.Site) (*archive.Remains, error) {
	address, ok := d.Config.Archive[region]
	if !ok {
		return nil, nil
	}
	store, err := address.Open(d.Self.String())
	if err != nil {
		return nil, err
	}
	return &archive.Remains{Store: store, Cluster: d.Config.Cluster, Shards: d.Config.Shards}, nil
}
