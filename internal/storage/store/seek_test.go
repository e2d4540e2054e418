package store

import (
	"context"
	"iter"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

// slowOtherStore implements shelf.Stores. The region's own store is empty, and the other's listing times out.
type slowOtherStore struct{ storedVolumes }

func (slowOtherStore) Listings([]topology.ShardID) iter.Seq2[shelf.Listing, error] {
	nothing := func(topology.ShardID, uint64, int64, func(uint64) (shardlog.Place, bool)) (uint64, error) {
		return 0, nil
	}
	return func(yield func(shelf.Listing, error) bool) {
		if yield(nothing, nil) {
			yield(nothing, context.DeadlineExceeded)
		}
	}
}

func TestAVolumeIsNotCalledGoneWhileTheOtherStoreIsUnlisted(t *testing.T) {
	sound, names := packedWith(t, nil)
	p := newPacker(t, func(o *Options) { o.Stores = slowOtherStore{sound.volumes()} })
	p.grow(storyRounds)
	p.settle()
	must(t, p.shelf.Evict(shards[0], names[0]))
	if unseen, unlisted := p.shelf.Seek(); len(unseen) > 0 && unlisted == nil {
		t.Errorf("the volumes %v count as gone", unseen)
	}
}
