package shelf

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// To evict a volume is to put its stub in its place, and to recall it is the reverse. Package archive decides both,
// on one goroutine. The new file's name is durable before the old file is removed. If a crash leaves both, Open keeps the volume.

// archiveScratchName is the file that is being written for either, in its shard's folder.
const archiveScratchName = "archive.tmp"

// named returns a file on which the log relies.
func (s *Shelf) named(id topology.ShardID, name volume.Name) (*file, error) {
	if f := s.find(id, name.Last); f != nil && f.Name == name && name.Last <= s.log.Packed(id) {
		return f, nil
	}
	return nil, fmt.Errorf("the node no longer has %v", name)
}

// Evict deletes a volume. The caller has just read all of it from the region's store.
func (s *Shelf) Evict(id topology.ShardID, name volume.Name) error {
	s.swapping.Lock()
	defer s.swapping.Unlock()
	old, err := s.named(id, name)
	if err != nil {
		return err
	}
	var content []byte
	err = s.use(old, func(r *volume.Reader) error {
		stub, err := r.Stub(old.size)
		if err == nil {
			content = stub.Encode()
		}
		return err
	})
	if err != nil {
		return s.explain(old, err)
	}
	f := &file{Name: name.AsStub(true), shard: id, size: int64(len(content))}
	if err := durable.Replace(s.FS, s.path(f), filepath.Join(s.folder(id), archiveScratchName), content); err != nil {
		return errors.Join(err, s.FS.RemoveAll(s.path(f)))
	}
	return s.remove(s.replace(id, f.Range(), f))
}

// Recall writes a stub's volume again, from whichever stores have its entries. It calls pace after each step.
func (s *Shelf) Recall(id topology.ShardID, name volume.Name, pace func(bytes int) error) error {
	f, err := s.named(id, name)
	if err != nil {
		return err
	}
	stub, err := s.stub(f)
	if err != nil {
		return s.explain(f, err)
	}
	room := s.Space()
	if room.Free -= stub.Size; room.Size != 0 && room.NearlyFull() { // All of history may not fit, and bets need the disk more.
		return errNoRoom
	}
	t := s.newTask(subject{shard: id}, name.AsStub(false))
	t.scratchName, t.recalls = archiveScratchName, stub
	for done := false; !done; {
		if done, err = t.step(); err == nil && !done {
			err = pace(int(t.stepBytes))
		}
		if err != nil {
			t.discard()
			return err
		}
	}
	return nil
}

// checkRecall is called with swapping held, so that the stub cannot go between this and the volume's taking its place.
func (t *task) checkRecall() error {
	if t.recalls == nil {
		return nil
	} else if t.writer.Summary != t.recalls.Summary {
		return errBrokenChain
	}
	_, err := t.shelf.named(t.shard, t.recalls.Name())
	return err
}

// AskPeers makes a hole of a stub whose volume no store in reach has. A peer may have it, or reach a store that does.
func (s *Shelf) AskPeers(id topology.ShardID, name volume.Name, why error) {
	if f, err := s.named(id, name); err == nil && !f.unstored.Swap(true) {
		s.noteDamage(f, why, f.Range())
	}
}

// Listed says that the region's store has the volume of every stub up to an entry, and may lack the next.
func (s *Shelf) Listed(id topology.ShardID, through uint64) {
	s.swapping.Lock()
	defer s.swapping.Unlock()
	s.mu.Lock()
	s.listed[id] = through
	damaged := slices.Clone(s.damaged)
	s.mu.Unlock()
	for _, f := range damaged {
		if f.shard == id && f.Last <= through && f.unstored.Load() { // If the stub has rotted too, the scrub will find that again.
			s.replace(id, f.Range(), &file{Name: f.Name, shard: id, size: f.size})
		}
	}
}

// Evicted returns, for each shard whose log relies on a stub, the last entry for which it may.
func (s *Shelf) Evicted() map[topology.ShardID]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends := map[topology.ShardID]uint64{}
	for id, last := range s.evicted {
		ends[id] = min(last, s.log.Packed(id))
	}
	maps.DeleteFunc(ends, func(_ topology.ShardID, last uint64) bool { return last == 0 })
	return ends
}

// EvictedThrough is Evicted for one shard.
func (s *Shelf) EvictedThrough(id topology.ShardID) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(s.evicted[id], s.log.Packed(id))
}

// Unstored returns the last evicted entry of each replica that is no copy, because the region's store has not been seen in this
// boot to have its stubs' volumes. That includes any that is being rebuilt, which may be given stubs at any moment.
// Nor is one a copy up to a hole that it was rebuilt with.
func (s *Shelf) Unstored() map[topology.ShardID]uint64 {
	ends := map[topology.ShardID]uint64{}
	for _, id := range s.log.Shards() {
		rebuilding := s.log.Base(id) > 0 // It is read first: by the time that it is false, every stub has come.
		s.mu.Lock()
		if stored := s.evicted[id] <= s.listed[id]; rebuilding && s.Stores != nil {
			ends[id] = math.MaxUint64
		} else if !stored {
			ends[id] = s.evicted[id]
		}
		if marked := s.holes[id].marked; marked > ends[id] {
			ends[id] = marked
		}
		s.mu.Unlock()
	}
	return ends
}
