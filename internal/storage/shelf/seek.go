package shelf

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Seek lists the stores afresh, and returns the stubs whose volumes none of them shows. With those it may return why the region's own could not be listed.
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
		if isOwn {
			unlisted, isOwn = err, false
		}
		for id, names := range unseen {
			shown := func(name volume.Name) bool { return shows(reach, id, name, s.View(id).ownPlace) }
			if unseen[id] = slices.DeleteFunc(names, shown); len(unseen[id]) == 0 {
				delete(unseen, id)
			}
		}
		if len(unseen) == 0 {
			break
		}
	}
	return unseen, unlisted
}

// shows may take several files, since the other region may have cut its volumes elsewhere.
func shows(reach Listing, id topology.ShardID, name volume.Name, own func(uint64) (shard.Place, bool)) bool {
	for at := name.After; at < name.Last; {
		if at = reach(id, at+1, own); at == 0 {
			return false
		}
	}
	return true
}
