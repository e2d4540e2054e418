package archive

import (
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// listingTime is for all the shards of one store. Twice that is less than a command waits for a step.
	listingTime    = 6 * time.Second
	listingsAtOnce = 32
)

// Listing is shelf.Listing.
type Listing = func(id topology.ShardID, entry uint64, own func(uint64) (shard.Place, bool)) uint64

// Listings implements shelf.Stores. It passes the circuit breakers by, so an operator's command neither trips one nor is stopped by one.
func (l *Library) Listings(ids []topology.ShardID) iter.Seq2[Listing, error] {
	return func(yield func(Listing, error) bool) {
		for _, s := range l.sources {
			if !yield(l.listAfresh(s, ids)) {
				return
			}
		}
	}
}

func (l *Library) listAfresh(s *source, ids []topology.ShardID) (Listing, error) {
	ctx, cancel := context.WithTimeout(l.ctx, listingTime)
	defer cancel()
	listed := make([][]file, len(ids))
	var listing errgroup.Group
	listing.SetLimit(listingsAtOnce)
	for i, id := range ids {
		listing.Go(func() (err error) {
			if listed[i], err = listFiles(ctx, s.store, volumesFolder(l.cluster, id), 0); err == nil {
				l.doubtMissing(s, id, listed[i])
			}
			return err
		})
	}
	return func(id topology.ShardID, entry uint64, own func(uint64) (shard.Place, bool)) uint64 {
		all := listed[slices.Index(ids, id)]
		later := sort.Search(len(all), func(i int) bool { return all[i].prev.index >= entry })
		for _, f := range slices.Backward(all[:later]) {
			if entry <= f.end.index && leadsToLog(all, f.end, own) {
				return f.end.index
			}
		}
		return 0
	}, listing.Wait()
}

// doubtMissing tells the Archiver of a file that has gone. It lists a long folder whole only now and then, and would go on vouching for that.
func (l *Library) doubtMissing(s *source, id topology.ShardID, listed []file) {
	known := s.catalog(id).files.Load()
	if known == nil {
		return
	}
	present := map[[32]byte]bool{}
	for _, f := range listed {
		present[f.sum] = true
	}
	if i := slices.IndexFunc(*known, func(f file) bool { return !present[f.sum] }); i >= 0 {
		l.doubt(s, id, (*known)[i])
	}
}
