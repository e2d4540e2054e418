package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Seek lists the stores afresh, and returns the stubs whose volumes none of them shows. With those it says why a store may have them all the same.
// That wraps volume.ErrAway, unless the region's own store has failed to answer.
func (s *Shelf) Seek() (unseen map[topology.ShardID][]volume.Name, unlisted error) {
	unseen = map[topology.ShardID][]volume.Name{}
	for id := range s.Evicted() {
		for _, f := range s.chain(id).through(s.log.Packed(id)) {
			if f.Stub {
				unseen[id] = append(unseen[id], f.Name)
			}
		}
	}
	if len(unseen) == 0 {
		return nil, nil
	}
	isOwn := true
	for reach, err := range s.Stores.Listings(slices.Collect(maps.Keys(unseen))) {
		var away error
		for id, names := range unseen {
			shown := func(name volume.Name) bool {
				found, unread := s.shows(reach, id, name)
				if errors.Is(unread, volume.ErrAway) {
					away = unread
				} else {
					err = cmp.Or(err, unread)
				}
				return found
			}
			if unseen[id] = slices.DeleteFunc(names, shown); len(unseen[id]) == 0 {
				delete(unseen, id)
			}
		}
		if len(unseen) == 0 {
			return nil, nil
		}
		if err != nil && !isOwn {
			err = fmt.Errorf("%w: the other store: %v", volume.ErrAway, err)
		}
		unlisted, isOwn = cmp.Or(unlisted, err, away), false
	}
	return unseen, unlisted
}

// shows may take several files, since the other region may have cut its volumes elsewhere.
func (s *Shelf) shows(reach Listing, id topology.ShardID, name volume.Name) (_ bool, err error) {
	_, size, err := s.Describe(id, name)
	if err != nil { // The stub has rotted, so no size vouches for a file.
		size = math.MaxInt64
	}
	for at := name.After; at < name.Last; {
		if at, err = reach(id, at+1, size, s.View(id).ownPlace); at == 0 {
			return false, err
		}
	}
	return true, nil
}
