package backup

import (
	"context"
	"errors"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Lend opens a source. Each reading goes from its beginning to the checksum that covers the last hole.
func Lend(ctx context.Context, from Source) (*generation.Lender, error) {
	c, err := from.open(ctx)
	if err != nil {
		return nil, err
	}
	shards := topology.Shards(c.shardsPerHome)
	return &generation.Lender{Cluster: c.cluster, Lineage: c.lineage, Read: func(holes []generation.Hole, visit func(topology.ShardID, shard.Entry)) error {
		wantedTo := map[topology.ShardID]uint64{}
		for _, h := range holes {
			wantedTo[h.Shard] = max(wantedTo[h.Shard], h.Last)
		}
		err := c.eachEntry(ctx, func(slot int, e shard.Entry) error {
			visit(shards[slot], e)
			if e.Index == wantedTo[shards[slot]] {
				delete(wantedTo, shards[slot])
			}
			if len(wantedTo) == 0 {
				return errEnough
			}
			return nil
		})
		if errors.Is(err, errEnough) {
			return nil
		}
		return err
	}}, nil
}
