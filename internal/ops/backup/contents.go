package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// Contents is what a restore takes from a backup: its largest closed cut.
type Contents struct {
	*Manifest
	folder Folder
	shards []topology.ShardID
	cut    cut
}

// Open reads a whole backup, to check its checksums and find its cut.
func (f Folder) Open(ctx context.Context) (*Contents, error) {
	m, err := f.readManifest()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s: name the folder that homeward backup wrote to", f.path, manifestName)
	case err != nil:
		return nil, err
	case m.CompleteBefore.IsZero():
		return nil, fmt.Errorf("the first backup into %s never finished: run it again, and it will carry on", f.path)
	}
	end, err := feed.ParseCursor(m.Cursor)
	if err != nil {
		return nil, damaged("%s holds no cursor", manifestName)
	}
	closed, err := f.closedCut(ctx, m, end)
	if err != nil {
		return nil, err
	}
	return &Contents{Manifest: m, folder: f, shards: topology.Shards(end.ShardsPerHome()), cut: closed}, nil
}

// Each visits every batch of the cut, and each shard's in order. It reads the files
// again, so nothing that visit did may be relied on until it has returned nil.
func (c *Contents) Each(ctx context.Context, visit func(topology.ShardID, topology.Epoch, []byte) error) error {
	visited := make([]uint64, len(c.shards))
	return c.folder.eachBatch(ctx, c.Manifest, func(b *pb.LogBatch) error {
		if err := checkSlot(b, len(c.shards)); err != nil {
			return err
		}
		id := c.shards[b.Shard]
		if visited[b.Shard] == c.cut[id].batches {
			return nil
		}
		visited[b.Shard]++
		return visit(id, topology.Epoch(b.Epoch), b.Records)
	})
}

func checkSlot(b *pb.LogBatch, shards int) error {
	if int(b.Shard) >= shards {
		return damaged("it holds a batch of shard number %d, and there are %d shards", b.Shard, shards)
	}
	return nil
}
