package archive

import (
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	// listingTime is for all the shards of one store. Twice that is less than a command waits for a step.
	listingTime    = 6 * time.Second
	listingsAtOnce = 32
)

// Listing is shelf.Listing.
type Listing = func(id topology.ShardID, entry uint64, size int64, own func(uint64) (shardlog.Place, bool)) (uint64, error)

// Listings implements shelf.Stores. It passes the circuit breakers by, so an operator's command neither trips one nor is stopped by one.
func (l *Library) Listings(ids []topology.ShardID) iter.Seq2[Listing, error] {
	return func(yield func(Listing, error) bool) {
		for _, s := range l.sources {
			ctx, cancel := context.WithTimeout(l.ctx, listingTime)
			more := yield(l.listAfresh(ctx, s, ids))
			if cancel(); !more {
				return
			}
		}
	}
}

func (l *Library) listAfresh(ctx context.Context, s *source, ids []topology.ShardID) (Listing, error) {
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
	return func(id topology.ShardID, entry uint64, size int64, own func(uint64) (shardlog.Place, bool)) (_ uint64, unread error) {
		all := listed[slices.Index(ids, id)]
		if len(all) == 0 {
			return 0, volume.ErrAway // A folder that is away lists nothing.
		}
		later := sort.Search(len(all), func(i int) bool { return all[i].prev.index >= entry })
		for _, f := range slices.Backward(all[:later]) {
			if entry > f.end.index || !leadsToLog(all, f.end, own) {
				continue
			}
			var err error
			if f.size < size { // It has been cut short, or another replica packed it smaller. Its footer tells which.
				_, err = openVolume(ranges{ctx, s.store, f.path()}, id, f)
			}
			switch {
			case err == nil:
				return f.end.index, nil
			case isOfFile(err):
				l.doubt(s, id, f)
			default:
				unread = err
			}
		}
		return 0, unread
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
