package shelf

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A replica that has skipped has a log with a base, and copies the files up to there from a donor. They join its
// chain one by one, but nothing reads them until Trace has shown that they lead to the base, and the log has recorded it.
// Where the donor has only a stub, so has the replica. If its region's store lacks that volume, the archive sees to it afterwards.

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
	if bridge, ok := s.bridge(id); ok && len(list) == 0 && after >= bridge.After && bridge.Last >= through {
		return []Offered{bridge}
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
	if bridge, ok := s.bridge(id); ok && bridge.Name == name {
		return filepath.Join(s.folder(id), bridgeName)
	}
	return s.path(&file{Name: name, shard: id})
}

// Copied returns the last entry in a shard's files.
func (s *Shelf) Copied(id topology.ShardID) uint64 { return s.chain(id).end() }

// LastStubbed returns the last entry in a shard's stubs, whether or not its log relies on them yet.
func (s *Shelf) LastStubbed(id topology.ShardID) uint64 {
	for _, f := range slices.Backward(s.chain(id)) {
		if f.Stub {
			return f.Last
		}
	}
	return 0
}

// Rewind removes the copied files that go beyond an entry. A donor's pieces become a volume, and another donor's end elsewhere.
func (s *Shelf) Rewind(id topology.ShardID, last uint64) error {
	if last >= s.Copied(id) {
		return nil
	} else if s.log.Packed(id) > 0 {
		return fmt.Errorf("the log of shard %v relies on its files", id)
	}
	s.Listed(id, 0)
	s.swapping.Lock()
	defer s.swapping.Unlock()
	return s.remove(s.replace(id, volume.Range{First: last + 1, Last: math.MaxUint64}))
}

// Receive begins the file that comes after Copied. The donor has proved its entries, so its checksums are enough.
func (s *Shelf) Receive(id topology.ShardID, offered Offered) (*durable.Incoming, error) {
	f := &file{Name: offered.Name, shard: id, size: offered.Size}
	if f.After != s.Copied(id) {
		return nil, fmt.Errorf("%v does not follow the files of shard %v", f.Name, id)
	} else if f.Stub && s.Stores == nil {
		return nil, errors.New("the donor has left old volumes to the archive, and this node has no store: give it the same configuration")
	}
	in, err := durable.Receive(s.FS, s.path(f))
	check := new(volume.Check)
	in.Installed = func() {
		if s.replace(id, f.Range(), f); check.Err != nil {
			s.noteDamage(f, check.Err, check.Lost...)
		}
		s.scrubber.job.Schedule(passPause)
	}
	in.Check = func(handle files.File) error {
		// An earlier try may have made the folders and failed to sync them.
		return errors.Join(s.checkCopy(f, handle, check), s.FS.SyncDir(s.Dir), s.FS.SyncDir(filepath.Dir(s.Dir)))
	}
	return in, err
}

// checkCopy leaves in check what it has found of a volume or a piece.
func (s *Shelf) checkCopy(f *file, handle files.File, check *volume.Check) error {
	if f.Stub {
		_, err := s.readStub(f, handle)
		return err
	}
	r, err := s.readFooter(f, handle)
	if err != nil {
		return err
	}
	*check = *r.Scrub()
	for done := false; !done; {
		_, done = check.Step(1 << 20)
	}
	if check.Err != nil {
		return s.settleFor(f, check)
	}
	return nil
}

// Trace follows the hashes of the copied files from the start of the log to a place, and returns the first
// entry of each epoch on the way. If they do not lead there, it also returns how far the files may be sound.
func (s *Shelf) Trace(id topology.ShardID, to shardlog.Place) (epochs []shardlog.Point, sound uint64, err error) {
	at := shardlog.Root
	for _, f := range s.chain(id) {
		if at.Index == to.Index {
			break
		}
		trace := s.traceFile
		if f.Stub {
			trace = s.traceStub
		}
		next, err := trace(f, to)
		if err != nil {
			return nil, f.After, err
		} else if next.prev != at {
			return nil, 0, fmt.Errorf("%s does not follow the file before it", s.path(f))
		}
		at, epochs = next.end, append(epochs, next.epochs...)
	}
	if at != to {
		return nil, 0, fmt.Errorf("the files of shard %v lead to %v, and not to %v", id, at, to)
	}
	return epochs, to.Index, nil
}

// stretch is the part of one file that Trace needs.
type stretch struct {
	prev, end shardlog.Place
	epochs    []shardlog.Point
}

func (s *Shelf) traceFile(f *file, to shardlog.Place) (part stretch, err error) {
	err = s.use(f, func(r *volume.Reader) (err error) {
		if part.prev, part.end = r.Prev, r.End; f.Last > to.Index {
			part.end, err = r.Place(to.Index)
		}
		if err == nil {
			part.epochs, err = r.Epochs(part.end.Point)
		}
		return err
	})
	return part, err
}

// traceStub needs no store. If the log goes on from within the volume and has the same last entry, they agree on all before it.
func (s *Shelf) traceStub(f *file, to shardlog.Place) (stretch, error) {
	stub, err := s.stub(f)
	switch {
	case err != nil:
		return stretch{}, err
	case f.Last <= to.Index:
		return stretch{stub.Prev, stub.End, stub.Epochs}, nil
	case !s.inSegments(f.shard, stub.End):
		return stretch{}, fmt.Errorf("the log has yet to reach the end of %s", s.path(f))
	}
	return stretch{stub.Prev, to, slices.DeleteFunc(slices.Clone(stub.Epochs), func(first shardlog.Point) bool { return first.Index > to.Index })}, nil
}

func (s *Shelf) inSegments(id topology.ShardID, p shardlog.Place) bool {
	entries, err := s.log.Entries(id, p.Index, p.Index+1, 0)
	return err == nil && entries[0].Place() == p
}

// reach returns the entry through which a shard's files are needed: by its log, or by its rebuild.
func (s *Shelf) reach(id topology.ShardID) uint64 {
	base := s.log.Base(id) // It is read first, since a graft moves it to Packed.
	return max(base, s.log.Packed(id))
}
