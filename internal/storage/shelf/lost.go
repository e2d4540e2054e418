package shelf

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// LostThrough returns the last entry of the newest evicted volume that the stores have lost, or zero if a replay would find
// them all. It opens each, and fails if it cannot tell.
func (s *Shelf) LostThrough(id topology.ShardID) (uint64, error) {
	for _, f := range slices.Backward(s.chain(id).through(s.log.Packed(id))) {
		if !f.Stub {
			continue
		}
		err := s.Stores.Use(id, f.Last, s.View(id).ownPlace, func(*volume.Reader) error { return nil })
		if errors.Is(err, volume.ErrLost) {
			return f.Last, nil
		} else if err != nil {
			return 0, fmt.Errorf("%w: entry %d of shard %v: %v", shard.ErrNoStore, f.Last, id, err)
		}
	}
	return 0, nil
}
