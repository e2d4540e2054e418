package driver

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

const (
	// peersMendWithin is how long damage is left to the peers, whose copies cost less than a store's.
	peersMendWithin = 5 * time.Second
	// maxMendPause bounds the pause between tries, which doubles while neither store helps, and also each try.
	maxMendPause = 5 * time.Minute
)

// mendFromStores runs for as long as the node does.
func (d *Driver) mendFromStores() {
	wait, wasDamaged := peersMendWithin, false
	for pause.For(d.stopping, wait) == nil {
		damaged := d.host.Status().Disk.DamagedEntries > 0
		if damaged && wasDamaged && !d.mendFrom(d.Self.Site()) && !d.mendFrom(d.Self.Site().Other()) {
			wait = min(2*wait, maxMendPause)
		} else {
			wait = peersMendWithin
		}
		wasDamaged = damaged
	}
}

// mendFrom reports whether one region's store has filled every hole.
func (d *Driver) mendFrom(region topology.Site) bool {
	ctx, cancel := context.WithTimeout(d.stopping, maxMendPause)
	defer cancel()
	patches, err := d.patchFrom(ctx, region)
	for _, p := range patches {
		if p.Err != nil {
			err = p.Err
		} else {
			d.Log.Info("took damaged entries from a store", "store", region, "shard", p.Shard, "first", p.First, "last", p.Last)
		}
	}
	if err != nil && d.stopping.Err() == nil {
		d.Log.Warn("cannot take damaged entries from a store", "store", region, "error", err)
	}
	return err == nil && len(patches) > 0
}

func (d *Driver) patchFrom(ctx context.Context, region topology.Site) ([]generation.Patch, error) {
	store, err := d.storeOf(region)
	if store == nil {
		return nil, err
	}
	obey := func(_ topology.NodeID, req generation.Request) (generation.Reply, error) { return d.Obey(ctx, req) }
	own, err := obey(d.Self, generation.Request{Step: generation.Peek})
	if err != nil || own.Current == nil {
		return nil, err
	}
	contents, err := archive.InspectFolder(ctx, topology.StoreOf(region).String(), store, d.Config.Cluster)
	if err != nil {
		return nil, err
	}
	set, err := copies.JoinTo(own.Current, d.Config.Shards, []*copies.Source{&contents.Source}, nil)
	if err != nil {
		return nil, err
	}
	patches := generation.PatchesFor(d.Self, own.Holes)
	generation.Mend(patches, set.Lend(ctx), obey)
	return patches, nil
}
