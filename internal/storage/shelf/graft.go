package shelf

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A replica that has skipped has a log with a base, and copies the files up to there from a donor. They join its
// chain one by one, but nothing reads them until Trace has shown that they lead to the base, and the log has recorded it.

// maxOffer bounds the files in one offer.
const maxOffer = 256

// Offered is a file that a peer may copy.
type Offered struct {
	volume.Name
	Size int64
}

// Offer lists the first of the files that hold the entries from after+1 to through. It has any that are still in segments packed.
func (s *Shelf) Offer(id topology.ShardID, after, through uint64) (list []Offered) {
	packed := s.log.Packed(id)
	if packed < through {
		s.mu.Lock()
		s.wanted[id] = through
		s.mu.Unlock()
		s.worker.job.Schedule(0)
	}
	c := s.chain(id)
	for _, f := range c[len(c.through(after)):] {
		if f.After >= min(through, packed) || f.missing || len(list) == maxOffer {
			break
		}
		list = append(list, Offered{f.Name, f.size})
	}
	return list
}

func (s *Shelf) wantedThrough(id topology.ShardID) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wanted[id]
}

// Path returns where a file is, if the shelf has it.
func (s *Shelf) Path(id topology.ShardID, name volume.Name) string {
	return s.path(&file{Name: name, shard: id})
}

// Copied returns the last entry in a shard's files.
func (s *Shelf) Copied(id topology.ShardID) uint64 { return s.chain(id).end() }

// Rewind removes the copied files that go beyond an entry. A donor's pieces become a volume, and another donor's end elsewhere.
func (s *Shelf) Rewind(id topology.ShardID, last uint64) error {
	if last >= s.Copied(id) {
		return nil
	} else if s.log.Packed(id) > 0 {
		return fmt.Errorf("the log of shard %v relies on its files", id)
	}
	return s.remove(s.replace(id, volume.Range{First: last + 1, Last: math.MaxUint64}))
}

// Receive begins the file that comes after Copied. The donor has proved its entries, so its checksums are enough.
func (s *Shelf) Receive(id topology.ShardID, offered Offered) (*durable.Incoming, error) {
	f := &file{Name: offered.Name, shard: id, size: offered.Size}
	if f.After != s.Copied(id) {
		return nil, fmt.Errorf("%v does not follow the files of shard %v", f.Name, id)
	}
	in, err := durable.Receive(s.FS, s.path(f))
	in.Installed = func() {
		s.replace(id, f.Range(), f)
		s.scrubber.job.Schedule(passPause)
	}
	in.Check = func(handle files.File) error {
		r, err := s.readFooter(f, handle)
		if err != nil {
			return err
		}
		// An earlier try may have made the folders and failed to sync them.
		return errors.Join(r.Scrub().Run(), s.FS.SyncDir(s.Dir), s.FS.SyncDir(filepath.Dir(s.Dir)))
	}
	return in, err
}

// Trace follows the hashes of the copied files from the start of the log to a place, and returns the first
// entry of each epoch on the way. If they do not lead there, it also returns how far the files may be sound.
func (s *Shelf) Trace(id topology.ShardID, to shard.Place) (epochs []shard.Point, sound uint64, err error) {
	at := shard.Root
	for _, f := range s.chain(id) {
		if at.Index == to.Index {
			break
		}
		foreign := false
		err := s.use(f, func(r *volume.Reader) (err error) {
			foreign = r.Prev != at
			if at = r.End; at.Index > to.Index {
				at, err = placeIn(r, to.Index)
			}
			if err == nil {
				epochs, err = appendEpochs(epochs, r, r.Prev.Point, at.Point)
			}
			return err
		})
		if err != nil {
			return nil, f.After, err
		} else if foreign {
			return nil, 0, fmt.Errorf("%s does not follow the file before it", s.path(f))
		}
	}
	if at != to {
		return nil, 0, fmt.Errorf("the files of shard %v lead to %v, and not to %v", id, at, to)
	}
	return epochs, to.Index, nil
}

func placeIn(r *volume.Reader, index uint64) (shard.Place, error) {
	entries, err := r.Entries(index, index+1, 0)
	if err != nil {
		return shard.Place{}, err
	}
	return entries[0].Place(), nil
}

// appendEpochs finds, by bisection, the epochs that begin after one entry and no later than another.
func appendEpochs(epochs []shard.Point, r *volume.Reader, after, last shard.Point) ([]shard.Point, error) {
	switch {
	case after.Epoch == last.Epoch:
		return epochs, nil
	case after.Index+1 == last.Index:
		return append(epochs, last), nil
	}
	middle, err := placeIn(r, (after.Index+last.Index)/2)
	if err == nil {
		epochs, err = appendEpochs(epochs, r, after, middle.Point)
	}
	if err != nil {
		return nil, err
	}
	return appendEpochs(epochs, r, middle.Point, last)
}

// reach returns the entry through which a shard's files are needed: by its log, or by its rebuild.
func (s *Shelf) reach(id topology.ShardID) uint64 {
	base := s.log.Stored(id).Base.Index // It is read first, since a graft moves it to Packed.
	return max(base, s.log.Packed(id))
}
