package shelf

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// LostThrough returns the last evicted entry that the stores have lost, or zero if a replay would find
// them all. It reads each volume, since one may have rotted in both stores, and fails if it cannot tell.
// If only a peer can tell whether an entry is lost, it returns that entry with volume.ErrNotHere.
func (s *Shelf) LostThrough(id topology.ShardID) (uint64, error) {
	for _, f := range slices.Backward(s.chain(id).through(s.log.Packed(id))) {
		if !f.Stub {
			continue
		}
		if lost, err := s.lastLostIn(id, f.Range()); lost != 0 || err != nil {
			return lost, err
		}
	}
	return 0, nil
}

// lastLostIn halves a range until it has found the entry, since a read says only where damage begins.
func (s *Shelf) lastLostIn(id topology.ShardID, r volume.Range) (uint64, error) {
	lost, err := s.firstLost(id, r.First, r.Last)
	for last := r.Last; lost != 0 && lost < last; {
		middle := last - (last-lost)/2
		if later, failure := s.firstLost(id, middle, last); later != 0 || failure != nil {
			lost, err = later, failure
		} else {
			last = middle - 1
		}
	}
	return lost, err
}

func (s *Shelf) firstLost(id topology.ShardID, first, last uint64) (uint64, error) {
	const stepBytes = 4 << 20
	for v := s.View(id); first <= last; {
		var entries []shard.Entry
		err := s.Stores.Use(id, first, v.ownPlace, func(r *volume.Reader) (err error) {
			entries, err = v.decode(r, first, min(last, r.End.Index)+1, stepBytes)
			return err
		})
		if errors.Is(err, volume.ErrLost) {
			return first, nil
		} else if errors.Is(err, volume.ErrNotHere) {
			return first, volume.ErrNotHere
		} else if err != nil {
			return 0, fmt.Errorf("%w: entry %d of shard %v: %v", shard.ErrNoStore, first, id, err)
		}
		first += uint64(len(entries))
	}
	return 0, nil
}
