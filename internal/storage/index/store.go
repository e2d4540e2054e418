package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// ErrDamaged reports a run that failed while in use. Scrub rebuilds it. If the store is
// closed first, the run is deleted, and the shard's next boot starts from before it.
var ErrDamaged = errors.New("the index is damaged, and will be rebuilt from the log")

// Store holds the indexes of one node, each shard's in a directory of its own.
type Store struct {
	fs  files.FS
	dir string
	log *slog.Logger

	closing    context.Context
	beginClose context.CancelFunc
	background sync.WaitGroup

	// The log syncs on the same disk, and every bet waits for it. So the whole
	// node writes one run of each tier at a time. A long merge then never holds
	// up the short ones, which keep the runs few.
	writing [topTier + 1]sync.Mutex

	room       atomic.Pointer[space.Space] // As of the last Scrub.
	scrubber   scrubber
	roundPages int // maxLostPages, except in tests.

	mu     sync.Mutex
	shards map[topology.ShardID]*shardIndex
}

// Open returns the store in dir, which it creates if need be.
func Open(dir string, log *slog.Logger) (*Store, error) { return openOn(files.OS, dir, log) }

func openOn(fs files.FS, dir string, log *slog.Logger) (*Store, error) {
	if err := fs.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("opening the index: %w", err)
	}
	s := &Store{fs: fs, dir: dir, log: log, shards: map[topology.ShardID]*shardIndex{}}
	s.roundPages = maxLostPages
	s.room.Store(new(space.Of(fs, dir)))
	s.closing, s.beginClose = context.WithCancel(context.Background())
	return s, nil
}

// Shard returns the index of a replica's log, once. Its files are read by Restore.
// The log is read in the background too, and must stay open until Close.
func (s *Store) Shard(id topology.ShardID, stored shard.Stored, log shard.Log) (ledger.Index, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shards[id] != nil {
		return nil, fmt.Errorf("the index of shard %s is already in use", id)
	}
	dir := filepath.Join(s.dir, strings.ReplaceAll(id.String(), "/", "-"))
	if err := s.fs.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("opening the index of shard %s: %w", id, err)
	}
	s.shards[id] = newShardIndex(s, id, dir, source{log, stored})
	return s.shards[id], nil
}

// Close finishes the checkpoints under way, and abandons the merges. No shard's
// index may be in use.
func (s *Store) Close() error {
	s.beginClose()
	s.background.Wait()
	s.scrubber.abandon()
	s.mu.Lock()
	defer s.mu.Unlock()
	var err error
	for _, x := range s.shards {
		for _, r := range x.runs {
			err = errors.Join(err, r.file.Close())
			if r.damaged.Load() {
				err = errors.Join(err, s.fs.RemoveAll(r.path))
			}
		}
	}
	clear(s.shards)
	return err
}

// Erase removes the indexes in dir, which must not be open. A crash may leave
// some of their files, and any set of those is an earlier checkpoint.
func Erase(dir string) error { return files.OS.RemoveAll(dir) }
