package driver

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// storePatience is less than a salvage waits for a step, so that it learns of a store that hangs, and goes on.
const storePatience = 10 * time.Second

// obeyForStore takes a salvage's step about either region's store. The node's loop has no part in it.
func (d *Driver) obeyForStore(ctx context.Context, req generation.Request) (generation.Reply, error) {
	address, ok := d.Config.Archive[req.Store]
	if !ok {
		return generation.Reply{}, nil
	}
	remains, opened := d.remains.Load(req.Store)
	if !opened {
		store, err := address.Open(d.Self.String())
		if err != nil {
			return generation.Reply{}, err
		}
		remains, _ = d.remains.LoadOrStore(req.Store, &archive.Remains{Store: store, Cluster: d.Config.Cluster, Shards: d.Config.Shards})
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	return remains.(*archive.Remains).Obey(ctx, req)
}
