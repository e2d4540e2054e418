package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// ErrDamaged reports a run that failed while in use. Scrub rebuilds it. If the store is
// closed first, the run is deleted unless it is thin, and the shard's next boot starts from before it.
var ErrDamaged = errors.New("the index is damaged, and will be rebuilt from the log")

// Store holds the indexes of one node, each shard's in a directory of its own.
type Store struct {
	Options
	dir   string
	pages *lru.Cache[pageID, []byte] // Inner pages.

	tasks  *background.Group
	queues [thinTier + 1]runQueue
	sorter sorter        // Only the first queue uses it.
	nonces atomic.Uint64 // The last that was given to a run.

	room     atomic.Pointer[space.Space] // As of the last Scrub.
	markets  atomic.Int64                // See Earmark.
	scrubMu  sync.Mutex                  // Held through each step of the scrubber.
	scrubber scrubber

	filterRoom atomic.Int64 // What the ledgers have left of Tuning.FilterBytes,
	totalsRoom atomic.Int64 // and of Tuning.TotalsBytes.

	mu     sync.Mutex
	shards []*shardIndex
}

// Open returns the store in dir, which it creates if need be.
func Open(dir string, o Options) (*Store, error) {
	o = o.withDefaults()
	pages, err := lru.New[pageID, []byte](max(1, o.Tuning.PageCacheBytes/o.Tuning.PageBytes))
	if err = errors.Join(err, o.FS.MkdirAll(dir)); err != nil {
		return nil, fmt.Errorf("opening the index: %w", err)
	}
	s := &Store{Options: o, dir: dir, pages: pages, tasks: background.NewGroup(o.Runner)}
	s.nonces.Store(o.Seed)
	s.filterRoom.Store(int64(o.Tuning.FilterBytes))
	s.totalsRoom.Store(int64(o.Tuning.TotalsBytes))
	s.room.Store(new(space.Of(o.FS, dir)))
	for tier := range s.queues {
		q := &s.queues[tier]
		if tier > 0 { // A checkpoint never pauses: its ledger may be waiting for it.
			q.pause = o.Tuning.MergePause
		}
		q.job = s.tasks.NewJob(q.work)
	}
	return s, nil
}

// Shard returns the index of a replica's log, once, or again after Select. Its files are read by Restore.
// The log is read in the background too, and must stay open until Close.
func (s *Store) Shard(id topology.ShardID, stored shardlog.Stored, log shardlog.Log) (ledger.Index, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.shards, func(x *shardIndex) bool { return x.id == id }) {
		return nil, fmt.Errorf("the index of shard %s is already in use", id)
	}
	dir := s.folder(id)
	if err := s.FS.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("opening the index of shard %s: %w", id, err)
	}
	x := newShardIndex(s, id, dir, source{log, stored})
	s.shards = append(s.shards, x)
	return x, nil
}

func (s *Store) folder(id topology.ShardID) string {
	return filepath.Join(s.dir, strings.ReplaceAll(id.String(), "/", "-"))
}

// Earmark keeps merges out of the part of the reserve that so many markets add, since they would stop the bets.
func (s *Store) Earmark(markets int64) { s.markets.Store(markets) }

// Space returns the room on the disk, as merges judge it.
func (s *Store) Space() space.Space { return space.Of(s.FS, s.dir).With(s.markets.Load()) }

// Close finishes the checkpoints under way, and abandons the merges. No ledger may be
// in use, but its jobs may: they either finish or fail with fs.ErrClosed.
func (s *Store) Close() error {
	s.tasks.Close()
	for q := &s.queues[0]; q.step() && !q.starved; {
	}
	for tier := range s.queues {
		s.queues[tier].abandon()
	}
	s.scrubber.abandon()
	s.mu.Lock()
	defer s.mu.Unlock()
	var err error
	for _, x := range s.shards {
		err = errors.Join(err, x.close())
	}
	s.shards = nil
	return err
}

// Erase removes one shard's index, after Close. A crash may leave some of its files, and any set of those is an earlier checkpoint.
func (s *Store) Erase(id topology.ShardID) error { return s.FS.RemoveAll(s.folder(id)) }
