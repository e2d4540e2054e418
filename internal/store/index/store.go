// Package index keeps the ledger indexes of a node's shards in one Pebble database.
//
// Everything here is derived from the logs, so nothing is synced. A checkpoint
// is one Pebble batch, and a crash leaves each shard at some checkpoint. Damage
// is never repaired: the index is erased, and the shards replay their logs.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// ErrDamaged reports an index that cannot be trusted. The next Open erases it.
var ErrDamaged = errors.New("the index is damaged: restart the node, and it will be rebuilt from the log")

const (
	cacheBytes       = 512 << 20
	memTableBytes    = 64 << 20
	filterBitsPerKey = 16
	// damagedFile, if it exists, tells Open not to trust the database.
	damagedFile = "DAMAGED"
)

// Store holds the indexes of one node.
type Store struct {
	db      *pebble.DB
	dir     string
	commits sync.WaitGroup
}

// Open opens the indexes in dir, or starts empty ones.
func Open(dir string, log *slog.Logger) (*Store, error) {
	db, err := openDB(dir, log)
	if err != nil {
		log.Warn("erasing the index, to rebuild it from the log", "dir", dir, "reason", err)
		if err := Erase(dir); err != nil {
			return nil, err
		}
		if db, err = openDB(dir, log); err != nil {
			return nil, fmt.Errorf("opening the index in %s: %w", dir, err)
		}
	}
	return &Store{db: db, dir: dir}, nil
}

func openDB(dir string, log *slog.Logger) (*pebble.DB, error) {
	if _, err := os.Stat(filepath.Join(dir, damagedFile)); err == nil {
		return nil, errors.New("it was found damaged while in use")
	}
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		WALBytesPerSync:             512 << 10,
		Logger:                      pebbleLog{log},
		EventListener: &pebble.EventListener{
			// The default ends the process. The read that met the damage fails anyway.
			DataCorruption: func(pebble.DataCorruptionInfo) { markDamaged(dir) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey) // Later levels inherit it.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(dir, options)
}

// markDamaged may fail: the next run then meets the same damage, and tries again.
func markDamaged(dir string) { _ = os.WriteFile(filepath.Join(dir, damagedFile), nil, 0o600) }

// Shard returns a shard's index. Call it once for each shard.
func (s *Store) Shard(id topology.ShardID) (ledger.Index, error) {
	return &shardIndex{store: s, id: id, recent: linkMap{}}, nil
}

// Close finishes the checkpoints under way. No shard's index may be in use.
func (s *Store) Close() error {
	s.commits.Wait()
	return s.db.Close()
}

func (s *Store) damaged(cause error) error {
	markDamaged(s.dir)
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}

// Erase removes the indexes in dir, which must not be open. They are gone at
// once and for good, even if the machine then crashes.
func Erase(dir string) error {
	doomed := filepath.Clean(dir) + ".erased"
	if err := os.RemoveAll(doomed); err != nil {
		return err
	}
	if err := os.Rename(dir, doomed); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(doomed))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close(), os.RemoveAll(doomed))
}

// pebbleLog passes on what an operator needs of Pebble's messages.
type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}
func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("index: " + fmt.Sprintf(format, args...))
}
func (pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Errorf("index: "+format, args...)) }
