package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// The parts of formats 1 to 3 are bare: they hold only batches, with no index, and none of the entries between them.
// The first run on such a folder fetches those entries, which are few, into the next part. Each has its index,
// and the batches fill the gaps in order. So no part is rewritten, and a restore still gives the log as it was.

// eachRenumbered visits the batches of a folder that was never completed, as the entries of a new chain.
// No cursor is on that chain, so none can be taken for a place that has moved.
func (f Folder) eachRenumbered(ctx context.Context, m *Manifest, visit visitor) error {
	last := map[uint32]shardlog.Place{}
	return f.readParts(ctx, m, 0, len(m.Parts), func(b *pb.LogEntry) error {
		parent, begun := last[b.Shard]
		if !begun {
			parent = shardlog.Root
		}
		e := shardlog.Link(parent, topology.Epoch(b.Epoch), b.Data)
		last[b.Shard] = e.Place()
		return visit(int(b.Shard), e)
	})
}

// eachCompleted visits the batches of the bare parts at their own indexes, and the entries between them.
func (f Folder) eachCompleted(ctx context.Context, m *Manifest, visit visitor) error {
	between, last := map[uint32][]shardlog.Entry{}, map[uint32]uint64{}
	err := f.readParts(ctx, m, m.BareParts, m.BareParts+1, func(e *pb.LogEntry) error {
		between[e.Shard] = append(between[e.Shard], decodeEntry(e))
		return nil
	})
	if err != nil {
		return err
	}
	return f.readParts(ctx, m, 0, m.BareParts, func(b *pb.LogEntry) error {
		next, waiting := last[b.Shard]+1, between[b.Shard]
		for ; len(waiting) > 0 && waiting[0].Index == next; next, waiting = next+1, waiting[1:] {
			if err := visit(int(b.Shard), waiting[0]); err != nil {
				return err
			}
		}
		last[b.Shard], between[b.Shard] = next, waiting
		return visit(int(b.Shard), shardlog.Unchained(shardlog.Point{Index: next, Epoch: topology.Epoch(b.Epoch)}, b.Data))
	})
}

// digest stands for the first batches of a shard.
type digest struct {
	batches int
	sum     [sha256.Size]byte
}

func (d *digest) add(epoch uint64, batch []byte) {
	d.batches++
	d.sum = sha256.Sum256(append(wire.Uint(d.sum[:], epoch), batch...))
}

// completeBareParts reads each log again from its beginning to the folder's last batch. The old cursor would
// show only that the log has an entry of that index and epoch, so it is the batches that are compared.
func (t *backupRun) completeBareParts(ctx context.Context, cluster Cluster, interrupted func(error)) error {
	m := t.manifest
	old, err := m.ends()
	if err != nil {
		return err
	}
	held, read := make([]digest, len(old.Places)), make([]digest, len(old.Places))
	err = t.readParts(ctx, m, 0, len(m.Parts), func(b *pb.LogEntry) error {
		held[b.Shard].add(b.Epoch, b.Data)
		return nil
	})
	if err != nil {
		return err
	}
	if err := t.beginPart(); err != nil {
		return err
	}
	another := fmt.Errorf("%w: it holds records of cluster %s that are not in this ledger", client.ErrCursorRefused, m.Cluster)
	ends := feed.Cursor{Generation: old.Generation, Places: make([]feed.Place, len(held))}
	for page, err := range cluster.ReadLog(ctx, "", interrupted) {
		if err != nil {
			return err
		}
		if err := t.noteSource(page); err != nil {
			return err
		}
		if !slices.ContainsFunc(m.Lineage, func(s generation.Summary) bool { return s.Generation == old.Generation }) {
			return another
		}
		for _, stored := range page.Entries {
			e, slot := decodeEntry(stored), int(stored.Shard)
			switch {
			case slot >= len(held):
				return another
			case read[slot].batches == held[slot].batches:
				continue
			case e.Chained():
				return another
			case len(e.Batch()) > 0:
				read[slot].add(stored.Epoch, e.Batch())
				ends.Places[slot] = feed.PlaceOf(e)
			default:
				if err := t.part.add(stored); err != nil {
					return err
				}
			}
		}
		if slices.Equal(read, held) {
			m.BareParts = len(m.Parts)
			return t.save(ends.String())
		}
	}
	return another
}
