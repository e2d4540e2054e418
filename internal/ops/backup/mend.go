package backup

import (
	"context"
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// Lend opens a source, from which it reads only the files that cover a hole. So damage elsewhere does not matter.
func Lend(ctx context.Context, from Source) (*generation.Lender, error) {
	c, err := from.open(ctx)
	if err != nil {
		return nil, err
	}
	lender, set := &generation.Lender{Cluster: c.cluster, Lineage: c.lineage}, c.joined
	if f, alone := from.(Folder); alone {
		m, _, err := f.readFinished()
		if err != nil {
			return nil, err
		} else if m.Format < chainedFormat {
			bare := &bareLender{ctx: ctx, folder: f, manifest: m, shards: topology.Shards(c.shardsPerHome)}
			lender.Locate, lender.Read = bare.locate, bare.read
			return lender, nil
		}
		indexed, err := f.index(ctx)
		if err != nil {
			return nil, err
		}
		if set, err = copies.Join([]*copies.Source{&indexed.Source}, nil); err != nil {
			return nil, err
		}
	}
	lender.Read = set.Lend(ctx)
	return lender, nil
}

// bareLender finds holes' entries in a folder that was never completed. See bare.go.
type bareLender struct {
	ctx      context.Context
	folder   Folder
	manifest *Manifest
	shards   []topology.ShardID
	holes    []flankedHole
}

type flankedHole struct {
	generation.Hole
	generation.Flanks
}

func (b *bareLender) locate(h generation.Hole, f generation.Flanks) {
	b.holes = append(b.holes, flankedHole{h, f})
}

// read gives a hole the batches between its flanks only if they fill it. Otherwise it also had
// an entry with no records, which the folder lacks, and nothing says which index that had.
func (b *bareLender) read(_ []generation.Hole, visit func(topology.ShardID, shardlog.Entry)) (failure error) {
	found, inside := make([][]shardlog.Entry, len(b.holes)), make([]bool, len(b.holes))
	for i, h := range b.holes {
		inside[i] = !h.Before.Known()
	}
	err := b.folder.readParts(b.ctx, b.manifest, 0, len(b.manifest.Parts), func(batch *pb.LogEntry) error {
		sum := generation.SumOfBatch(batch.Data)
		for i, h := range b.holes {
			switch index := h.First + uint64(len(found[i])); {
			case h.Shard != b.shards[batch.Shard]:
			case sum == h.Before:
				inside[i] = true
			case sum == h.After || index > h.Last+1: // One too many is enough to show that they do not fit.
				inside[i] = false
			case inside[i]:
				found[i] = append(found[i], shardlog.Unchained(shardlog.Point{Index: index, Epoch: topology.Epoch(batch.Epoch)}, batch.Data))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, h := range b.holes {
		if uint64(len(found[i])) != h.Last-h.First+1 {
			failure = fmt.Errorf("the backup is from before the hash chain, and does not have a batch for each of entries %d to %d", h.First, h.Last)
			continue
		}
		for _, e := range found[i] {
			visit(h.Shard, e)
		}
	}
	return failure
}
