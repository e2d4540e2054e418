package shelf

import (
	"fmt"
	"io"
	"iter"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Stores has the volumes of which the shelf has only stubs.
type Stores interface {
	// Use shows read a volume that holds an entry of this very log, and tries another store's if that fails.
	// own gives the log's place at an index, if the disk can tell.
	Use(id topology.ShardID, entry uint64, own func(index uint64) (shardlog.Place, bool), read func(*volume.Reader) error) error
	// Listings lists some shards' volumes in one store after another, from the region's own. With an error it gives what it could list.
	Listings([]topology.ShardID) iter.Seq2[Listing, error]
}

// Listing returns the end of a listed volume that holds an entry of this very log, or zero. A file of less than the evicted
// volume's size counts only if it opens, and the error says why that is unknown. It is valid until the next store is listed.
type Listing = func(id topology.ShardID, entry uint64, size int64, own func(index uint64) (shardlog.Place, bool)) (uint64, error)

// cachedStubs are about 300 bytes each, but for the few that keep entries.
const cachedStubs = 8192

// readEvicted reads from a volume of which the disk has only the stub.
func (v View) readEvicted(f *file, lo, hi uint64, maxBytes int) (entries []shardlog.Entry, _ error) {
	stub, err := v.stub(f)
	if err != nil {
		return nil, err
	} else if e, kept := stub.Entry(lo); kept {
		return []shardlog.Entry{e}, nil
	}
	err = v.useStored(lo, func(r *volume.Reader) (err error) {
		entries, err = v.decode(r, lo, min(hi, r.End.Index+1), maxBytes) // The other region may have cut its volumes elsewhere.
		return err
	})
	return entries, err
}

// useStored hides the cause of a failure from errors.Is. A store's fault must never pass for this disk's.
func (v View) useStored(entry uint64, read func(*volume.Reader) error) error {
	if !v.waits {
		return shardlog.ErrArchived
	} else if v.Stores == nil {
		return shardlog.ErrNoStore
	}
	if err := v.Stores.Use(v.id, entry, v.ownPlace, read); err != nil {
		return fmt.Errorf("%w: entry %d of shard %v: %v", shardlog.ErrNoStore, entry, v.id, err)
	}
	return nil
}

func (v View) ownPlace(index uint64) (shardlog.Place, bool) {
	place, err := v.place(v.id, index)
	return place, err == nil
}

// stubDisowns reports whether the entries after a place are evicted, and do not follow from it.
func (s *Shelf) stubDisowns(id topology.ShardID, p shardlog.Place) bool {
	f := s.find(id, p.Index+1)
	if f == nil || !f.Stub || f.After != p.Index {
		return false
	}
	stub, err := s.stub(f)
	return err == nil && stub.Prev != p
}

func (s *Shelf) stub(f *file) (*volume.Stub, error) {
	if stub, cached := s.stubs.Get(f); cached {
		return stub, nil
	}
	handle, err := s.FS.Open(s.path(f))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	stub, err := s.readStub(f, handle)
	if err == nil {
		s.stubs.Add(f, stub)
	}
	return stub, err
}

func (s *Shelf) readStub(f *file, handle files.File) (*volume.Stub, error) {
	size, err := handle.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(handle, 0, size), content); err != nil {
		return nil, err
	}
	stub, err := volume.DecodeStub(content)
	if err != nil {
		return nil, err
	}
	return stub, s.checkSummary(f, &stub.Summary)
}
