package host

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// This file implements node.History. A file's name says whether it is the shelf's or the index's.

var (
	errNoSuchFile = errors.New("a witness has no volumes and no index")
	errNoRoom     = errors.New("the disk has no room for the next file")
)

// Offer implements node.History.
func (s *Storage) Offer(id topology.ShardID, after, through uint64) (list []node.File, ok bool) {
	if stored := s.Stored(id); s.indexes == nil || stored.Base.Index > 0 || stored.Last < through {
		return nil, false
	}
	if after == node.IndexOnly {
		for _, run := range s.indexes.Offer(id) {
			list = append(list, node.File(run))
		}
		return list, true
	} else if after >= through { // Build 2920495c asks for an index so, and cannot read this one.
		return nil, false
	}
	for _, f := range s.disk.Shelf().Offer(id, after, through) {
		list = append(list, node.File{Name: f.String(), Size: f.Size, Last: f.Last})
	}
	return list, len(list) > 0
}

// ReadFile implements node.History.
func (s *Storage) ReadFile(id topology.ShardID, name string, p []byte, offset int64) error {
	if s.indexes == nil {
		return errNoSuchFile
	}
	volumeName, ok := volume.ParseName(name)
	if !ok {
		return s.indexes.ReadOffered(id, name, p, offset)
	}
	file, err := s.indexes.FS.Open(s.disk.Shelf().Path(id, volumeName))
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := file.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}

// Copied implements node.History.
func (s *Storage) Copied(id topology.ShardID) uint64 { return s.disk.Shelf().Copied(id) }

// Select implements node.History.
func (s *Storage) Select(id topology.ShardID, offered []node.File) (lacking []node.File, err error) {
	var runs []index.RunFile
	for _, f := range offered {
		if first, ok := volume.ParseName(f.Name); ok {
			if err := s.disk.Shelf().Rewind(id, first.After); err != nil || s.Copied(id) != first.After {
				return nil, err
			}
			return offered, nil
		}
		runs = append(runs, index.RunFile(f))
	}
	if err := s.weighIndex(id, runs); err != nil {
		return nil, err
	}
	runs, err = s.indexes.Select(id, runs)
	for _, run := range runs {
		lacking = append(lacking, node.File(run))
	}
	return lacking, err
}

// weighIndex declines an index that cannot be checked, or would have to be completed from a store or across a hole. Its donor may be replaying or mending it.
func (s *Storage) weighIndex(id topology.ShardID, runs []index.RunFile) error {
	var last uint64
	for _, run := range runs {
		if last = run.Last; !run.Identified() {
			return fmt.Errorf("%w: it is of an earlier build", node.ErrPoorIndex)
		}
	}
	if evicted := s.disk.Shelf().LastStubbed(id); evicted > 0 && last <= evicted {
		return fmt.Errorf("%w: it ends at entry %d, and those up to %d are only in the archive", node.ErrPoorIndex, last, evicted)
	} else if hole := s.disk.Shelf().CopiedWithout(id); last < hole {
		return fmt.Errorf("%w: it ends at entry %d, and no replay would get past entry %d", node.ErrPoorIndex, last, hole)
	}
	return nil
}

// Receive implements node.History. It leaves the disk's reserve alone, since the replica's vote is worth more than its copy.
func (s *Storage) Receive(id topology.ShardID, f node.File) (node.IncomingFile, error) {
	if room := s.disk.Space(); room.Size != 0 && room.Free-f.Size < room.Reserve() {
		return nil, errNoRoom
	}
	if name, ok := volume.ParseName(f.Name); ok {
		return s.disk.Shelf().Receive(id, shelf.Offered{Name: name, Size: f.Size})
	}
	return s.indexes.Receive(id, index.RunFile(f))
}

// Graft implements node.History.
func (s *Storage) Graft(id topology.ShardID, gap shard.Gap) ([]shardlog.Point, ledger.Index, error) {
	epochs, sound, err := s.disk.Shelf().Trace(id, gap.Through)
	if err != nil && !files.OutOfDescriptors(err) {
		err = errors.Join(err, s.disk.Shelf().Rewind(id, sound))
	}
	if err = errors.Join(err, s.indexes.Release(id)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", node.ErrCopyAgain, err)
	}
	if err := s.disk.Graft(id, gap.Through.Point, epochs); err != nil {
		return nil, nil, err
	}
	stored, log := s.disk.Replica(id)
	if stored.Base.Index > 0 || stored.Last < gap.Settled {
		return nil, nil, fmt.Errorf("%w: it has been emptied meanwhile", node.ErrCopyAgain)
	}
	stored.Last = gap.Settled // Later entries may be replaced while the index is checked.
	stored.Epochs = slices.DeleteFunc(slices.Clone(stored.Epochs), func(first shardlog.Point) bool { return first.Index > gap.Settled })
	keys, err := s.indexes.Shard(id, stored, log)
	return epochs, keys, err
}

// Free implements node.History.
func (s *Storage) Free(id topology.ShardID) error {
	if err := s.disk.SyncBase(id); err != nil {
		return err
	}
	return errors.Join(s.DropIndex(id), s.disk.Shelf().Rewind(id, 0))
}

// DropIndex implements node.History.
func (s *Storage) DropIndex(id topology.ShardID) error {
	_, err := s.indexes.Select(id, nil)
	return err
}
