package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	// readTime leaves a call half of its time for the other store. The probe of a store that has failed gets slowTime.
	readTime, slowTime = shard.MaxWait / 2, 5 * time.Second
	// restTime is how long a store that has failed is left alone, and how old a listing must be before it is made again.
	restTime = 500 * time.Millisecond
)

// Library reads volumes from the regions' stores, for a node that has evicted them. Any goroutine may call it.
//
// It trusts no store, and needs no store's identity: a file counts only if names lead by their hashes from it to
// an entry of the reader's own log, its footer is what its name says, and what is read passes the footer's checksums.
type Library struct {
	ctx     context.Context // Its end cuts every read short.
	cluster string
	now     func() time.Time
	sources []*source

	opened   *lru.Cache[openKey, *openFile]
	pages    *lru.Cache[pageKey, []byte]
	suspects chan target // Files of the first store that did not read. The Archiver takes them.
}

// source is one store, behind a circuit breaker. So one that hangs costs its time-out once, and not once for each read.
type source struct {
	store Store

	mu         sync.Mutex
	failure    error // Of the last call, if the store did not answer it.
	restsUntil time.Time
	catalogs   map[topology.ShardID]*catalog
}

// catalog is the volumes of one shard in one store.
type catalog struct {
	listing  sync.Mutex // Held across I/O, so that readers share one listing. It guards listedAt.
	listedAt time.Time
	files    []file // The source's mutex guards it. It is replaced, and never changed.
}

// NewLibrary tries the stores in order: the region's own, and then the other's.
func NewLibrary(ctx context.Context, cluster string, now func() time.Time, stores ...Store) *Library {
	opened, err := lru.New[openKey, *openFile](cachedFooters)
	invariant.Must(err)
	pages, err := lru.New[pageKey, []byte](cachedPages)
	invariant.Must(err)
	l := &Library{ctx: ctx, cluster: cluster, now: now, opened: opened, pages: pages, suspects: make(chan target, maxSuspects)}
	for _, s := range stores {
		l.sources = append(l.sources, &source{store: s, catalogs: map[topology.ShardID]*catalog{}})
	}
	return l
}

// Use implements shelf.Stores.
func (l *Library) Use(id topology.ShardID, entry uint64, own func(uint64) (shard.Place, bool), read func(*volume.Reader) error) error {
	var failures []string
	for i, s := range l.sources {
		choices, err := l.locate(s, id, func(all []file) []file { return holders(all, entry, own) })
		for _, f := range choices {
			if err = l.read(s, id, f, read); err == nil {
				return nil
			} else if isOfFile(err) {
				l.doubt(s, id, f)
			}
		}
		failures = append(failures, fmt.Sprintf("%s store: %v", [...]string{"this region's", "the other"}[i], err))
	}
	return errors.New(strings.Join(failures, "; "))
}

// isOfFile reports whether a failure is that of one file, in a store that answers.
func isOfFile(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, volume.ErrCorrupt) || errors.Is(err, ErrDamaged) || files.Unreadable(err)
}

// doubt passes a file over until its folder is listed again, which may show one that has taken its place.
func (l *Library) doubt(s *source, id topology.ShardID, f file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.catalogs[id]
	c.files = slices.DeleteFunc(slices.Clone(c.files), func(listed file) bool { return listed == f })
	if s == l.sources[0] {
		select {
		case l.suspects <- target{id, f}:
		default: // The scrub comes to every file in the end.
		}
	}
}

// holders returns those of some files, which are in the order in which they begin, that hold an entry of a log.
func holders(all []file, entry uint64, own func(uint64) (shard.Place, bool)) (found []file) {
	for i := range all {
		if f := &all[i]; f.prev.index < entry && entry <= f.end.index && leadsToLog(all, f.end, own) {
			found = append(found, *f)
		}
	}
	return found
}

// leadsToLog reports whether a head is on a log. A stub has its end, so the log itself can nearly always
// tell. But replicas that had different sizes of volume cut them differently, for a while.
func leadsToLog(all []file, from head, own func(uint64) (shard.Place, bool)) bool {
	seen := map[head]bool{}
	for ahead := []head{from}; len(ahead) > 0; ahead = ahead[1:] {
		at := ahead[0]
		if place, known := own(at.index); known && headOf(place) == at {
			return true
		} else if known {
			continue
		}
		first := sort.Search(len(all), func(i int) bool { return all[i].prev.index >= at.index })
		for i := first; i < len(all) && all[i].prev.index == at.index; i++ {
			if f := all[i]; f.prev == at && !seen[f.end] {
				seen[f.end], ahead = true, append(ahead, f.end)
			}
		}
	}
	return false
}

// locate returns some files, or an error. It lists the shard's volumes again if choose finds none among those that are known.
func (l *Library) locate(s *source, id topology.ShardID, choose func([]file) []file) ([]file, error) {
	c, known, err := s.catalog(id, l.now())
	if err != nil {
		return nil, err
	} else if found := choose(known); len(found) > 0 {
		return found, nil
	}
	c.listing.Lock()
	defer c.listing.Unlock()
	if l.now().Sub(c.listedAt) >= restTime {
		err = l.call(s, func(ctx context.Context) (err error) {
			known, err = listFiles(ctx, s.store, volumesFolder(l.cluster, id), 0)
			return err
		})
		if err != nil {
			return nil, err
		}
		c.listedAt = l.now()
		s.learn(id, known)
	}
	_, known, _ = s.catalog(id, l.now())
	if found := choose(known); len(found) > 0 {
		return found, nil
	}
	return nil, errors.New("it has no sound volume with that entry")
}

// catalog also returns the files as they are now, and an error if the store is resting.
func (s *source) catalog(id topology.ShardID, now time.Time) (*catalog, []file, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.catalogs[id] == nil {
		s.catalogs[id] = new(catalog)
	}
	return s.catalogs[id], s.catalogs[id].files, s.resting(now)
}

// learn takes a listing, which it now owns.
func (s *source) learn(id topology.ShardID, listed []file) {
	c, _, _ := s.catalog(id, time.Time{})
	s.mu.Lock()
	defer s.mu.Unlock()
	c.files = listed
}

// resting is called with mu held.
func (s *source) resting(now time.Time) error {
	if now.Before(s.restsUntil) {
		return s.failure
	}
	return nil
}

// call fails at once while the store rests. After that one call probes it, and the rest go on failing until that has succeeded.
func (l *Library) call(s *source, do func(context.Context) error) error {
	limit := readTime
	s.mu.Lock()
	err := s.resting(l.now())
	if probes := err == nil && s.failure != nil; probes {
		limit, s.restsUntil = slowTime, l.now().Add(slowTime)
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	if err = do(ctx); errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("it did not answer within %v", limit)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure = nil; err != nil && !isOfFile(err) {
		s.failure, s.restsUntil = err, l.now().Add(restTime)
	}
	return err
}
