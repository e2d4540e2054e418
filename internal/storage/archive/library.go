package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	// readTime leaves a call half of its time for the other store. The probe of a store that has failed gets slowTime.
	readTime, slowTime = shard.MaxWait / 2, 5 * time.Second
)

// Library reads volumes from the regions' stores, for a node that has evicted them. Any goroutine may call it.
//
// It trusts no store, and needs no store's identity: a file counts only if names lead by their hashes from it to
// an entry of the reader's own log, its footer is what its name says, and what is read passes the footer's checksums.
type Library struct {
	ctx     context.Context // Its end cuts every read short.
	cluster string
	sources []*source

	opened   *lru.Cache[openKey, *openFile]
	pages    *lru.Cache[pageKey, []byte]
	suspects chan target // Files of the first store that did not read. The Archiver takes them.
}

// source is one store, behind a circuit breaker. So one that hangs costs its time-out once, and not once for each read.
// After a failure it is asked only for what the other does not give, until it has answered that, or a listing by the Archiver.
type source struct {
	store   Store
	failure atomic.Pointer[error] // Of the last call, if the store did not answer it.
	probing atomic.Bool

	mu       sync.Mutex
	catalogs map[topology.ShardID]*catalog
}

// catalog is the volumes of one shard in one store. Readers share its listings.
type catalog struct {
	files   atomic.Pointer[[]file]
	turn    chan struct{} // Full while a listing is under way.
	begun   atomic.Int64  // Numbers the listings.
	ended   int64         // The number of the last that succeeded. turn guards it, and partial.
	partial []file        // What the last had found when it was cut short.
}

// NewLibrary tries the stores in order: the region's own, and then the other's.
func NewLibrary(ctx context.Context, cluster string, stores ...Store) *Library {
	opened, err := lru.New[openKey, *openFile](cachedFooters)
	invariant.Must(err)
	pages, err := lru.New[pageKey, []byte](cachedPages)
	invariant.Must(err)
	l := &Library{ctx: ctx, cluster: cluster, opened: opened, pages: pages, suspects: make(chan target, maxSuspects)}
	for _, s := range stores {
		l.sources = append(l.sources, &source{store: s, catalogs: map[topology.ShardID]*catalog{}})
	}
	return l
}

// Use implements shelf.Stores.
func (l *Library) Use(id topology.ShardID, entry uint64, own func(uint64) (shardlog.Place, bool), read func(*volume.Reader) error) error {
	var well, failed []int
	for i, s := range l.sources {
		if s.failure.Load() == nil {
			well = append(well, i)
		} else {
			failed = append(failed, i)
		}
	}
	failures := make([]string, len(l.sources))
	for _, some := range [][]int{well, failed} {
		for _, afresh := range []bool{false, true} { // A listing may be long, so none is made while an old one leads to the entry.
			for _, i := range some {
				s := l.sources[i]
				all, err := l.volumes(s, id, afresh)
				for _, f := range holders(all, entry, own) {
					if err = l.read(s, id, f, read); err == nil {
						return nil
					}
					l.doubt(s, id, f)
				}
				failures[i] = fmt.Sprintf("%s store: %v", [...]string{"this region's", "the other"}[i], cmp.Or(err, errNoVolume))
			}
		}
	}
	return errors.New(strings.Join(failures, "; "))
}

var (
	errNoVolume = errors.New("it has no sound volume with that entry")
	errHung     = errors.New("it did not answer")
)

// isOfFile reports whether a failure is that of one file, in a store that answers.
func isOfFile(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, volume.ErrCorrupt) || errors.Is(err, ErrDamaged) || files.Unreadable(err)
}

// doubt has the Archiver check a file of its own store ahead of its turn.
func (l *Library) doubt(s *source, id topology.ShardID, f file) {
	if s == l.sources[0] {
		select {
		case l.suspects <- target{id, f}:
		default: // The scrub comes to every file in the end.
		}
	}
}

// holders returns those of some files, which are in the order in which they begin, that hold an entry of a log.
func holders(all []file, entry uint64, own func(uint64) (shardlog.Place, bool)) (found []file) {
	for i := range all {
		if f := &all[i]; f.prev.index < entry && entry <= f.end.index && leadsToLog(all, f.end, own) {
			found = append(found, *f)
		}
	}
	return found
}

// leadsToLog reports whether a head is on a log. A stub has its end, so the log itself can nearly always
// tell. But replicas that had different sizes of volume cut them differently, for a while.
func leadsToLog(all []file, from head, own func(uint64) (shardlog.Place, bool)) bool {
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

// volumes returns a shard's. Afresh means by a listing that begins after this call does, or that ends one which was cut short.
func (l *Library) volumes(s *source, id topology.ShardID, afresh bool) ([]file, error) {
	c := s.catalog(id)
	if before := c.begun.Load(); afresh || c.files.Load() == nil {
		err := l.call(s, func(ctx context.Context) error {
			select {
			case c.turn <- struct{}{}:
				defer func() { <-c.turn }()
			case <-ctx.Done():
				return ctx.Err()
			}
			if c.ended > before {
				return nil
			}
			return c.list(ctx, s.store, volumesFolder(l.cluster, id))
		})
		if err != nil {
			return nil, err
		}
	}
	return *c.files.Load(), nil
}

// list goes on where the last listing was cut short. Years of a shard's volumes take dozens of requests, and may outlast any one call.
func (c *catalog) list(ctx context.Context, s Store, folder string) error {
	var from uint64
	if n := len(c.partial); n > 0 {
		from = c.partial[n-1].prev.index
	} else {
		c.begun.Add(1)
	}
	rest, err := listFiles(ctx, s, folder, from)
	if len(rest) > 0 {
		c.partial = append(slices.DeleteFunc(c.partial, func(f file) bool { return f.prev.index >= from }), rest...)
	}
	if err == nil {
		c.files.Store(new(c.partial))
		c.ended, c.partial = c.begun.Load(), nil
	}
	return err
}

func (s *source) catalog(id topology.ShardID) *catalog {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.catalogs[id] == nil {
		s.catalogs[id] = &catalog{turn: make(chan struct{}, 1)}
	}
	return s.catalogs[id]
}

// call lets one call at a time probe a store that has hung. The rest fail at once, until one has succeeded.
func (l *Library) call(s *source, do func(context.Context) error) error {
	limit := readTime
	if failure := s.failure.Load(); failure != nil && errors.Is(*failure, errHung) {
		if s.probing.Swap(true) {
			return *failure
		}
		defer s.probing.Store(false)
		limit = slowTime
	}
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	err := do(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w within %v", errHung, limit)
	}
	if err != nil && !isOfFile(err) {
		s.failure.Store(&err)
	} else {
		s.failure.Store(nil)
	}
	return err
}
