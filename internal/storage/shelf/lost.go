package shelf

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// LastUnreadable returns the last evicted entry up to a given one that no store gives, or zero if a replay would find them all.
// It reads each volume, since one may have rotted in both stores.
func (s *Shelf) LastUnreadable(id topology.ShardID, through uint64) uint64 {
	for _, f := range slices.Backward(s.chain(id)) {
		last := min(f.Last, through, s.log.Packed(id))
		if !f.Stub || last <= f.After {
			continue
		}
		if entry, err := s.lastUnreadable(id, f.After+1, last); err != nil {
			return entry
		}
	}
	return 0
}

// lastUnreadable halves a range until it has found the entry, since a read says only where damage begins.
// It tries the end first, so that a store which hangs is not waited for again and again.
func (s *Shelf) lastUnreadable(id topology.ShardID, first, last uint64) (uint64, error) {
	entry, err := s.firstUnreadable(id, last, last)
	if err == nil {
		entry, err = s.firstUnreadable(id, first, last)
	}
	for err != nil && entry < last {
		middle := last - (last-entry)/2
		if later, failure := s.firstUnreadable(id, middle, last); failure != nil {
			entry, err = later, failure
		} else {
			last = middle - 1
		}
	}
	return entry, err
}

func (s *Shelf) firstUnreadable(id topology.ShardID, first, last uint64) (uint64, error) {
	const stepBytes = 4 << 20
	for v := s.View(id); first <= last; {
		var entries []shardlog.Entry
		err := s.Stores.Use(id, first, v.ownPlace, func(r *volume.Reader) (err error) {
			entries, err = v.decode(r, first, min(last, r.End.Index)+1, stepBytes)
			return err
		})
		if err != nil {
			return first, err
		}
		first += uint64(len(entries))
	}
	return 0, nil
}
