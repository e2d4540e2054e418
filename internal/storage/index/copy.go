package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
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

// Secure is SoundUpTo, and makes that hold after a power cut too. A new run's name is not synced otherwise, since its loss costs only a short replay.
func (s *Store) Secure(id topology.ShardID) (entry uint64, _ error) {
	entry = s.SoundUpTo(id)
	return entry, errors.Join(s.FS.SyncDir(s.folder(id)), s.FS.SyncDir(s.dir), s.FS.SyncDir(filepath.Dir(s.dir)))
}

// Path returns where a run of some name belongs. ok is false if that is no run's name.
func (s *Store) Path(id topology.ShardID, name string) (path string, ok bool) {
	if _, ok := parseFileName(name); !ok {
		return "", false
	}
	return filepath.Join(s.folder(id), name), true
}

// Select is for a shard that has no ledger. It removes the files that are not among a peer's runs, and returns the runs that are lacking.
func (s *Store) Select(id topology.ShardID, offered []RunFile) ([]RunFile, error) {
	if err := errors.Join(s.Release(id), s.FS.MkdirAll(s.folder(id))); err != nil {
		return nil, err
	}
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

// Release closes a shard's index, so that Shard may open it again. It fails while one of its runs is being written.
func (s *Store) Release(id topology.ShardID) error {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	shards := s.all()
	i := slices.IndexFunc(shards, func(x *shardIndex) bool { return x.id == id })
	if i < 0 {
		return nil
	}
	x := shards[i]
	x.mu.Lock()
	busy := x.writing > 0
	x.mu.Unlock()
	if busy {
		return fmt.Errorf("the index of shard %v is still being written", id)
	}
	s.mu.Lock()
	s.shards = slices.DeleteFunc(slices.Clone(s.shards), func(other *shardIndex) bool { return other == x })
	s.mu.Unlock()
	s.scrubber.forget(x)
	return x.close()
}

func (sc *scrubber) forget(x *shardIndex) {
	sc.pending = slices.DeleteFunc(sc.pending, func(c *check) bool { return c.shard == x })
	for _, b := range slices.Clone(sc.rebuilds) {
		if b.index == x {
			sc.end(b)
		}
	}
}
