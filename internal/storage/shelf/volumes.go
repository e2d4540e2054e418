package shelf

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Volumes lists the volumes and stubs on which a shard's log relies, from its start. While a lost one is being
// made again, it returns those before it, and an error that wraps ledger.ErrMending.
func (s *Shelf) Volumes(id topology.ShardID) (names []volume.Name, _ error) {
	c := s.chain(id).through(s.log.Packed(id))
	for _, f := range c[:len(c)-len(c.pieces())] {
		if f.missing || !f.Whole {
			return names, fmt.Errorf("the node has lost the volume with entry %d: %w", f.Last, ledger.ErrMending)
		}
		names = append(names, f.Name)
	}
	return names, nil
}

// Describe returns the summary of one of those, and the size of its volume.
func (s *Shelf) Describe(id topology.ShardID, name volume.Name) (summary volume.Summary, size int64, _ error) {
	f, err := s.named(id, name)
	if err != nil {
		return summary, 0, err
	} else if !f.Stub {
		err = s.use(f, func(r *volume.Reader) error {
			summary = r.Summary
			return nil
		})
		return summary, f.size, err
	}
	stub, err := s.stub(f)
	if err != nil {
		return summary, 0, s.explain(f, err)
	}
	return stub.Summary, stub.Size, nil
}

// OpenVolume opens one that is no stub, to be read once from end to end. The caller must close the file.
func (s *Shelf) OpenVolume(id topology.ShardID, name volume.Name) (files.File, *volume.Reader, error) {
	f := &file{Name: name, shard: id}
	handle, err := s.FS.Open(s.path(f))
	if err != nil {
		return nil, nil, err
	}
	r, err := s.readFooter(f, handle)
	if err != nil {
		_ = handle.Close() // It was only read.
		return nil, nil, fmt.Errorf("%s: %w", s.path(f), err)
	}
	return handle, r, nil
}
