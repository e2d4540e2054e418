package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Remains answers a salvage's questions about one store. The salvage checks the chain of all that it is given.
type Remains struct {
	Store   Store
	Cluster string
	Shards  int // For each home.

	mu       sync.Mutex
	contents *Contents                   // As of the last Inspect.
	files    map[topology.ShardID][]file // Those that lead to each receipt, once some have been read.
}

// Obey takes the step Inspect, or Read after that.
func (r *Remains) Obey(ctx context.Context, req generation.Request) (reply generation.Reply, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	slot := slices.Index(topology.Shards(r.Shards), req.Shard)
	switch {
	case req.Step == generation.Inspect:
		reply.Stored, err = r.inspect(ctx, req.Generation)
	case req.Step == generation.Read && r.contents != nil && slot >= 0:
		reply.Entries, err = r.read(ctx, req.Shard, r.contents.Receipts[slot], req.First, req.Last)
	default:
		err = errors.New("this node has not inspected that store since it started: run the command again")
	}
	return reply, err
}

// inspect returns where each log of a generation ends. That is nowhere if it has no receipt.
func (r *Remains) inspect(ctx context.Context, g topology.Generation) (ends []shard.Place, _ error) {
	c := &Contents{store: r.Store, folder: r.Cluster}
	all, err := c.readReceipts(ctx)
	if err != nil {
		return nil, err
	} else if len(all) == 0 {
		return nil, errors.New("it is empty, or out of this node's reach")
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		for _, receipt := range all[name] {
			if name != g.String() && slices.ContainsFunc(receipt.Lineage, func(s generation.Summary) bool { return s.Generation == g }) {
				return nil, fmt.Errorf("it holds generation %s, which came after that of these disks: to keep that one, restore from the store instead", name)
			}
		}
	}
	for _, id := range topology.Shards(r.Shards) {
		receipt, ok := all[g.String()][volume.Folder(id)]
		if !ok && len(c.flaws) > 0 {
			return nil, c.flaws[0]
		}
		c.Receipts, ends = append(c.Receipts, receipt), append(ends, receipt.End)
	}
	r.contents, r.files = c, map[topology.ShardID][]file{}
	return ends, nil
}

// read returns some entries, from the first file that can supply any.
func (r *Remains) read(ctx context.Context, id topology.ShardID, receipt Receipt, first, last uint64) (entries []shard.Entry, err error) {
	if r.files[id] == nil {
		all, err := r.contents.list(ctx, id, receipt)
		if err != nil {
			return nil, err
		}
		onward, _ := routes(all, receipt)
		for _, from := range slices.SortedFunc(maps.Keys(onward), func(a, b head) int { return cmp.Compare(a.index, b.index) }) {
			r.files[id] = append(r.files[id], onward[from]...)
		}
	}
	err = damaged("the file with entry %d of shard %v is missing", first, id)
	for _, f := range r.files[id] {
		if first <= f.prev.index || first > f.end.index {
			continue
		}
		var v *volume.Reader
		if v, err = volume.Open(ranges{ctx, r.Store, f.path()}, f.size); err != nil {
			continue
		}
		if entries, err = v.Entries(first, min(last, f.end.index)+1, generation.MaxReadBytes); err == nil {
			break
		}
	}
	return entries, err
}

// ranges reads parts of a stored file.
type ranges struct {
	ctx   context.Context
	store Store
	name  string
}

func (r ranges) ReadAt(p []byte, offset int64) (int, error) {
	part, err := r.store.Read(r.ctx, r.name, offset, int64(len(p)))
	if err == nil && len(part) < len(p) {
		err = io.EOF
	}
	return copy(p, part), err
}
