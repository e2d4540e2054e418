package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Copy reads only the entries of the holes. One that cannot be read does not keep it from the others.
func (r *Remains) Copy(ctx context.Context, lineage []generation.Summary) generation.Copy {
	var receipts map[string]map[string]Receipt
	r.contents, r.files = &Contents{store: r.Store, folder: r.Cluster}, map[topology.ShardID][]file{}
	return func(holes []generation.Hole, visit func(topology.ShardID, shard.Entry)) (err error) {
		if receipts == nil {
			if receipts, err = r.contents.readReceipts(ctx); err != nil {
				return err
			}
		}
		for _, h := range holes {
			for _, g := range slices.Backward(lineage) { // A shard that has been stopped since a salvage has no newer receipt.
				if receipt, ok := receipts[g.Generation.String()][volume.Folder(h.Shard)]; ok {
					err = cmp.Or(err, r.readHole(ctx, h, receipt, visit))
					break
				}
			}
		}
		return err
	}
}

func (r *Remains) readHole(ctx context.Context, h generation.Hole, receipt Receipt, visit func(topology.ShardID, shard.Entry)) error {
	for next := h.First; next <= min(h.Last, receipt.End.Index); {
		entries, err := r.read(ctx, h.Shard, receipt, next, h.Last)
		if err != nil {
			return err
		}
		for _, e := range entries {
			visit(h.Shard, e)
		}
		next += uint64(len(entries))
	}
	return nil
}
