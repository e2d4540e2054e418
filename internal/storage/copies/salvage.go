package copies

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// ForSalvage joins some sources to the disks, and to whatever volumes their nodes have copied. call has a node obey.
func ForSalvage(ctx context.Context, found generation.Remains, sources []*Source, givenUp []string, call func(topology.NodeID, generation.Request) (generation.Reply, error)) (generation.Copies, error) {
	for _, n := range slices.Sorted(maps.Keys(found.Rebuilding)) {
		ask := func(req generation.Request) (generation.Reply, error) { return call(n, req) }
		sources = append(slices.Clip(sources), copiedBy(n, found.Rebuilding[n], ask))
	}
	set, err := JoinTo(found.Current, found.Cluster.ShardsPerRegion, sources, givenUp)
	return &salvage{ctx, set, map[topology.ShardID]*Log{}}, err
}

// salvage implements generation.Copies.
type salvage struct {
	ctx  context.Context
	set  *Set
	logs map[topology.ShardID]*Log // The last of each.
}

func (s *salvage) Follow(id topology.ShardID, base generation.Base, visit func(shardlog.Entry) error) (generation.Tail, error) {
	l, err := s.set.follow(s.ctx, id, base, visit)
	if err != nil {
		return generation.Tail{}, err
	}
	s.logs[id] = l
	entries := func(first, last uint64) ([]shardlog.Entry, error) {
		from := l.legAt(first)
		return l.entries(s.ctx, []*link{from.link}, first, min(last, from.last))
	}
	return generation.Tail{Furthest: l.furthest, Epoch: l.newestEpoch, Entries: entries}, nil
}

func (s *salvage) Check(plan *generation.Plan) error {
	var logs []*Log
	for _, p := range plan.Shards {
		l := s.logs[p.Shard]
		if logs = append(logs, l); l.End != p.End {
			l.doubt(p.End.Index, fmt.Errorf("a store or a backup goes to entry %d, but holds another ledger than some disk does", l.End.Index))
		}
	}
	return s.set.refusal(logs)
}

// obey has one node take a step.
type obey = func(generation.Request) (generation.Reply, error)

// copiedBy returns the volumes that a node has copied of the shards that it is rebuilding.
func copiedBy(n topology.NodeID, rebuilding []topology.ShardID, call obey) *Source {
	list := func(ctx context.Context, id topology.ShardID, _ uint64) (all []File, failure error) {
		for after, more := uint64(0), slices.Contains(rebuilding, id); more; {
			reply, err := call(generation.Request{Step: generation.List, Shard: id, First: after + 1})
			failure, more = cmp.Or(failure, err), reply.More
			for _, listed := range reply.Files {
				name, _ := volume.ParseName(listed.Name)
				if after = name.Last; name.Stub { // Its entries are in the stores.
					continue
				}
				if _, f, err := OpenVolume(ctx, copiedFile{call, id, listed}); err != nil {
					failure = cmp.Or(failure, err)
				} else {
					all = append(all, f)
				}
			}
		}
		return all, failure
	}
	return &Source{Name: n.String() + "-volumes", OneHistory: true, List: list}
}

// copiedFile implements Bytes.
type copiedFile struct {
	call   obey
	id     topology.ShardID
	listed generation.File
}

func (f copiedFile) String() string                   { return f.listed.Name }
func (f copiedFile) Size() int64                      { return f.listed.Size }
func (f copiedFile) Open(context.Context) io.ReaderAt { return f }

func (f copiedFile) All(context.Context) ([]byte, error) {
	content, err := f.read(0, f.Size())
	if err != nil {
		return nil, fmt.Errorf("%v: %w", f, err)
	}
	return content, nil
}

func (f copiedFile) ReadAt(p []byte, offset int64) (int, error) {
	content, err := f.read(offset, int64(len(p)))
	return copy(p, content), err
}

func (f copiedFile) read(offset, size int64) ([]byte, error) {
	return generation.FetchRange(f.call, generation.Request{Shard: f.id, Path: f.listed.Name}, offset, size)
}
