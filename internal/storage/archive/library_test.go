package archive_test

import (
	"context"
	"maps"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

var firstShard = topology.Shards(1)[0]

// readEvicted reads an entry as a node would that has a stub for every ten.
func readEvicted(t *testing.T, l *archive.Library, log *volumetest.Log, index uint64) error {
	own := func(index uint64) (shardlog.Place, bool) { return log.Entries[index-1].Place(), index%10 == 0 }
	return l.Use(log.Shard, index, own, func(r *volume.Reader) error {
		entries, err := r.Entries(index, index+1, 0)
		if err == nil && !volumetest.Same(entries, log.Entries[index-1:index]) {
			t.Errorf("entry %d is another log's", index)
		}
		return err
	})
}

func TestAVolumeOfAHistoryThatWasGivenUpIsNeverRead(t *testing.T) {
	givenUp, kept := newRegion(t), newRegion(t)
	log := volumetest.NewLog(firstShard, 99)
	log.Grow(35)
	kept.logs[firstShard] = log
	givenUp.rounds(1)
	kept.rounds(1)
	read := func(stores ...archive.Store) error {
		return readEvicted(t, archive.NewLibrary(t.Context(), "c", stores...), log, 5)
	}
	mustSay(t, read(givenUp.store), "no sound volume")
	must(t, read(givenUp.store, kept.store))

	name := kept.store.Names(".volume")[0]
	givenUp.store.Files[name] = givenUp.store.Files[givenUp.store.Names(".volume")[0]]
	mustSay(t, read(givenUp.store), "other entries than its name says")
	maps.Copy(givenUp.store.Files, kept.store.Files)
	must(t, read(givenUp.store))
}

func TestVolumesThatWereCutElsewhereAreRead(t *testing.T) {
	r := newRegion(t)
	for _, n := range r.nodes {
		n.perVolume = 6
	}
	r.rounds(1)
	l := archive.NewLibrary(t.Context(), "c", r.store)
	for index := range uint64(30) {
		must(t, readEvicted(t, l, r.logs[firstShard], index+1))
	}
}

func TestALieIsNotCached(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	for index := range uint64(30) {
		l := archive.NewLibrary(t.Context(), "c", r.store)
		r.store.Lies = 1
		_ = readEvicted(t, l, r.logs[firstShard], index+1) // The wrong bit may be in a part that is not needed.
		r.store.Calm()
		must(t, readEvicted(t, l, r.logs[firstShard], index+1))
	}
}

// slowLister takes as long over each name as a far store might over ten thousand.
type slowLister struct{ archive.Store }

func (s slowLister) List(ctx context.Context, folder, after string) ([]archive.Object, error) {
	all, err := s.Store.List(ctx, folder, after)
	for i := range all {
		if err := pause.For(ctx, 2*time.Second); err != nil {
			return all[:i], err
		}
	}
	return all, err
}

func TestAListingThatOutlastsEveryCallStillEnds(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	synctest.Test(t, func(t *testing.T) {
		l := archive.NewLibrary(t.Context(), "c", slowLister{r.store})
		own := func(index uint64) (shardlog.Place, bool) { return r.logs[firstShard].Entries[index-1].Place(), true }
		find := func() error { return l.Use(firstShard, 25, own, func(*volume.Reader) error { return nil }) }
		mustSay(t, find(), "did not answer")
		must(t, find())
	})
}

type hungStore struct {
	archive.Store
	calls atomic.Int64
}

func (s *hungStore) List(ctx context.Context, _, _ string) ([]archive.Object, error) {
	s.calls.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAStoreThatHangsCostsFewReadsItsTimeOut(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	r.wantWhole()
	// A zstd decoder that is made in the bubble must not be left in its pool for the next test. Two collections empty a pool.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		hung := new(hungStore)
		l := archive.NewLibrary(t.Context(), "c", hung, r.store)
		began := time.Now()
		if must(t, readEvicted(t, l, r.logs[firstShard], 5)); time.Since(began) >= shard.MaxWait {
			t.Errorf("the first read took %v, so its call expired", time.Since(began))
		}
		var reads sync.WaitGroup
		for range 900 {
			reads.Go(func() {
				if err := readEvicted(t, l, r.logs[firstShard], 5); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if reads.Wait(); hung.calls.Load() != 1 {
			t.Errorf("%d reads waited for it in 9 s", hung.calls.Load())
		}

		// Only the hung store can have this volume now. One read at a time waits for it, for 5 s.
		delete(r.store.Files, r.store.Names("volumes/north-0")[1])
		for range 900 {
			reads.Go(func() {
				if readEvicted(t, l, r.logs[firstShard], 15) == nil {
					t.Error("a lost volume was read")
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if reads.Wait(); hung.calls.Load() != 3 {
			t.Errorf("%d reads have waited for it in all", hung.calls.Load())
		}
	})
}

func TestARestoreTakesWhatOneStoreLacksFromTheOther(t *testing.T) {
	north, south := newRegion(t), newRegion(t)
	for range 4 { // North cuts four pieces, and South one.
		north.grow(1)
		north.rounds(1)
		south.grow(1)
	}
	south.rounds(1)
	for _, name := range append(north.store.Names(".volume"), north.store.Names(".piece")...) {
		content := north.store.Files[name]
		for _, harm := range []string{"spoiled", "lost"} {
			if north.store.Files[name] = content[1:]; harm == "lost" {
				delete(north.store.Files, name)
			}
			if _, err := north.read(); err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("with %s %s, North alone gives %v", name, harm, err)
			}
			var both []*copies.Source
			for _, r := range []*region{north, south} {
				contents, err := archive.Inspect(t.Context(), "a store", r.store)
				must(t, err)
				both = append(both, &contents.Source)
			}
			c, err := copies.Join(both, nil)
			must(t, err)
			count := 0
			must(t, c.EachEntry(t.Context(), func(slot int, e shardlog.Entry) error {
				if e.Place() == north.logs[topology.Shards(1)[slot]].Entries[e.Index-1].Place() {
					count++
				}
				return nil
			}))
			if count != 2*39 {
				t.Errorf("with %s %s, it has %d entries", name, harm, count)
			}
		}
		north.store.Files[name] = content
	}
}
