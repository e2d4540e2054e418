package index

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A replica that is rebuilt copies a peer's runs, and their salt with them, instead of replaying its log.
// They need no more trust than any that are found at boot: Restore checks each against the log, and Scrub reads them back.

// RunFile describes a run that a peer may copy, until a merge replaces it.
type RunFile struct {
	Name string
	Size int64
	Last uint64
}

// Offer lists a shard's runs, in order.
func (s *Store) Offer(id topology.ShardID) (list []RunFile) {
	s.mu.Lock()
	var runs []*run
	if i := slices.IndexFunc(s.shards, func(x *shardIndex) bool { return x.id == id }); i >= 0 {
		runs = s.shards[i].chain()
	}
	s.mu.Unlock()
	for _, r := range runs {
		list = append(list, RunFile{r.fileName(), int64(r.size()), r.last})
	}
	return list
}

// Path returns where a run of some name belongs. ok is false if that is no run's name.
func (s *Store) Path(id topology.ShardID, name string) (path string, ok bool) {
	covers, ok := parseFileName(name)
	return filepath.Join(s.folder(id), covers.fileName()), ok
}

// Select is for a shard whose index is not in use. It removes the files that are not among a peer's runs, and returns the runs that are lacking.
func (s *Store) Select(id topology.ShardID, offered []RunFile) ([]RunFile, error) {
	lacking := slices.Clone(offered)
	names, err := s.FS.List(s.folder(id))
	for _, name := range names {
		path := filepath.Join(s.folder(id), name)
		info, failure := s.FS.Stat(path)
		if i := slices.IndexFunc(lacking, func(f RunFile) bool { return failure == nil && f.Name == name && f.Size == info.Size() }); i >= 0 {
			lacking = slices.Delete(lacking, i, i+1)
		} else {
			err = errors.Join(err, s.FS.RemoveAll(path))
		}
	}
	return lacking, err
}

// Reopen is Shard for a replica whose first index was never used, and whose runs have now been copied.
func (s *Store) Reopen(id topology.ShardID, stored shard.Stored, log shard.Log) (ledger.Index, error) {
	s.mu.Lock()
	s.shards = slices.DeleteFunc(slices.Clone(s.shards), func(x *shardIndex) bool { return x.id == id && len(x.chain()) == 0 })
	s.mu.Unlock()
	return s.Shard(id, stored, log)
}
