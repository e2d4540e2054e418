package host

import (
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Replicas is archive.Node's. A region's voters take turns, by the shard's number, to be the first to upload.
func (h *Host) Replicas() (list []archive.Replica, _ []generation.Summary) {
	st := h.Status()
	if st.Plan == nil {
		return nil, nil
	}
	inherited := map[topology.ShardID]shardlog.Place{}
	for _, p := range st.Plan.Shards {
		inherited[p.Shard] = p.End
	}
	for _, r := range st.Replicas {
		near := slices.DeleteFunc(r.Members.All(), func(id topology.NodeID) bool { return id.Site() != st.Node.Site() || !r.Members.IsVoter(id) })
		if hasLog := r.Base == 0; hasLog && slices.Contains(near, st.Node) {
			list = append(list, archive.Replica{Shard: r.Shard, Horizon: r.Horizon.Index, Inherited: inherited[r.Shard], First: near[r.Shard.Number()%len(near)] == st.Node})
		}
	}
	return list, st.Plan.Lineage()
}

// Seek implements node.Disk.
func (s *Storage) Seek(ids []topology.ShardID, makeHoles bool) (seen generation.Sighting) {
	unseen, unlisted := s.disk.Shelf().Seek()
	seen.Away = errors.Is(unlisted, volume.ErrAway)
	seen.Unlisted = unlisted != nil && !seen.Away
	var logs []node.Hole
	for _, id := range ids {
		if stored := s.Stored(id); stored.Last > stored.Base.Index {
			logs = append(logs, node.Hole{Shard: id, First: stored.Base.Index + 1, Last: stored.Last})
		}
		for _, name := range unseen[id] {
			if makeHoles && !seen.Unlisted {
				s.disk.Shelf().AskPeers(id, name, shardlog.ErrNoStore)
			}
			seen.Unstored = append(seen.Unstored, node.Hole{Shard: id, First: name.After + 1, Last: name.Last})
		}
	}
	seen.Held = generation.Subtract(logs, seen.Unstored)
	seen.Unstored = generation.Subtract(logs, seen.Held) // A store that is away then costs one range for each shard.
	return seen
}

// Shelf returns the node's logs, for an archiver to read.
func (s *Storage) Shelf() archive.Disk { return archiveDisk{s.disk.Shelf(), s} }

type archiveDisk struct {
	*shelf.Shelf
	storage *Storage
}

// Preserve implements node.Disk.
func (s *Storage) Preserve(asItIs bool) { s.disk.Preserve(asItIs) }

var errPreserved = errors.New("a salvage has given this node up, so it leaves its volumes as they are")

func (d archiveDisk) Evict(id topology.ShardID, name volume.Name) error {
	if d.storage.disk.Preserved() {
		return errPreserved
	}
	return d.Shelf.Evict(id, name)
}

func (d archiveDisk) Recall(id topology.ShardID, name volume.Name, pace func(bytes int) error) error {
	if d.storage.disk.Preserved() {
		return errPreserved
	}
	return d.Shelf.Recall(id, name, pace)
}

func (d archiveDisk) Indexed(id topology.ShardID, wanted uint64) (uint64, error) {
	s := d.storage
	s.mu.Lock()
	s.unindexed[id] = wanted
	s.mu.Unlock()
	return s.indexes.Secure(id)
}

func (s *Storage) awaitedCheckpoints() (list []node.Hole) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.unindexed)) {
		if saved, wanted := s.indexes.SoundUpTo(id), s.unindexed[id]; saved < wanted && s.Stored(id).Base.Index == 0 {
			list = append(list, node.Hole{Shard: id, First: saved + 1, Last: wanted})
		} else {
			delete(s.unindexed, id)
		}
	}
	return list
}
