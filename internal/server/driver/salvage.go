package driver

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// storePatience is for one request. It is less than a command waits for a step, so that it learns of a store that hangs.
const storePatience = 10 * time.Second

// obeyForStore reads either region's store for a command. The node's loop has no part in it.
func (d *Driver) obeyForStore(ctx context.Context, req generation.Request) (generation.Reply, error) {
	store, err := d.storeOf(req.Store)
	if err != nil {
		return generation.Reply{}, err
	} else if store == nil {
		return generation.Reply{Store: generation.StoreNotConfigured}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(cmp.Or(req.Patience, storePatience), storePatience))
	defer cancel()
	return archive.Serve(ctx, store, d.Config.Cluster, req)
}

// storeOf returns nil if the region has no store.
func (d *Driver) storeOf(region topology.Site) (archive.Store, error) {
	address, configured := d.Config.Archive[region]
	if !configured {
		return nil, nil
	}
	store, opened := d.remains.Load(region)
	if !opened {
		fresh, err := address.Open(d.Self.String())
		if err != nil {
			return nil, err
		}
		store, _ = d.remains.LoadOrStore(region, fresh)
	}
	return store.(archive.Store), nil
}
