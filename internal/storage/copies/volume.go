package copies

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Bytes is a file in the format of package volume, wherever it lies.
type Bytes interface {
	fmt.Stringer // Its name.
	Size() int64
	// Open gives parts of it.
	Open(context.Context) io.ReaderAt
	// All gives the whole, which it holds to any checksum of its own. Its error names the file.
	All(context.Context) ([]byte, error)
}

// Volume returns the file that some bytes should be. It reads nothing.
func Volume(id topology.ShardID, prev, end Head, b Bytes) File {
	return File{Name: b.String(), Prev: prev, End: end, Content: volumeContent{b, id, prev, end}}
}

// OpenVolume returns the file that some bytes say they are.
func OpenVolume(ctx context.Context, b Bytes) (topology.ShardID, File, error) {
	r, err := volume.Open(b.Open(ctx), b.Size())
	if err != nil {
		return 0, File{}, fmt.Errorf("%v: %w", b, err)
	}
	return r.Shard, Volume(r.Shard, HeadOf(r.Prev), HeadOf(r.End), b), nil
}

type volumeContent struct {
	bytes     Bytes
	id        topology.ShardID
	prev, end Head
}

func (c volumeContent) open(content io.ReaderAt, size int64) (*volume.Reader, error) {
	r, err := volume.Open(content, size)
	if err == nil && (r.Shard != c.id || HeadOf(r.Prev) != c.prev || HeadOf(r.End) != c.end) {
		err = fmt.Errorf("%w: it holds other entries than its name says", volume.ErrCorrupt)
	}
	return r, err
}

func (c volumeContent) named(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v: %w", c.bytes, err)
}

func (c volumeContent) Each(ctx context.Context, visit func(shardlog.Entry) error) error {
	content, err := c.bytes.All(ctx)
	if err != nil {
		return err
	}
	r, err := c.open(bytes.NewReader(content), int64(len(content)))
	if err == nil {
		err = r.Scrub().Run()
	}
	if err == nil {
		err = r.Prove(visit).Run()
	}
	return c.named(err)
}

func (c volumeContent) Entries(ctx context.Context, first, last uint64) ([]shardlog.Entry, error) {
	r, err := c.open(c.bytes.Open(ctx), c.bytes.Size())
	if err != nil {
		return nil, c.named(err)
	}
	entries, err := r.Entries(first, last+1, generation.MaxReadBytes)
	return entries, c.named(err)
}
