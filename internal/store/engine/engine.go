// Package engine is the seam between a node's data directory and the files
// that hold its log. The directory decides whose disk this is, when to sync and
// when to repair. An engine only stores, checks and finds.
package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// ErrDamaged reports stored bytes that are missing or are not what was written.
var ErrDamaged = errors.New("the disk is damaged")

// Damaged returns an error that wraps ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrDamaged}, args...)...)
}

// Classify takes every failure to read for damage, except one that the system
// reports about itself, such as a lack of permission or of file descriptors.
func Classify(err error) error {
	var errno syscall.Errno
	if errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return Damaged("%w", err)
}

// Engine makes, opens and repairs logs of one format.
type Engine interface {
	// Create makes an empty log, durably, in a directory that does not exist yet.
	Create(Options) error
	// Open returns ErrDamaged for a log that is missing or fails a check. A
	// write that a crash cut short is not damage.
	Open(Options) (Log, error)
	// Repair leaves a log that opens, in which each replica holds a prefix of
	// its writes. What it gives up goes into the directory aside. After a crash
	// part way through, it can be run again.
	Repair(o Options, aside string) error
}

// Options says where a log is and what is known of it from outside.
type Options struct {
	FS  vfs.FS
	Dir string
	// Stamp is a hash of the cluster and the node. A log with another stamp is
	// damaged, and nothing in it is kept.
	Stamp uint64
	// Floor is a mark that the log is known to have reached. A log that ends
	// before it has lost synced writes, however much its end looks like a crash.
	Floor topology.Mark
	// OnDamage is told of damage that is found in the background.
	OnDamage func(error)
	Log      *slog.Logger
}

// Log holds the entries and states of all of a node's replicas. One goroutine
// appends, while any number use the other methods.
type Log interface {
	// Append stores the writes, advances the mark by one, and syncs. A crash
	// keeps all of that or none. After an error it must not be called again.
	Append(ws []shard.Write) error
	// Mark returns the number of appends that have been synced.
	Mark() topology.Mark
	// Stored describes one replica as of the last append.
	Stored(topology.ShardID) shard.Stored
	// Entries is shard.Log's method, for any replica.
	Entries(id topology.ShardID, lo, hi uint64, maxBytes int) ([]shard.Entry, error)
	// Bytes estimates the size of the entries that are still kept.
	Bytes() int64
	// Close must be the last call, and overlap no other.
	Close() error
}

// SyncDir makes durable the names that were made, moved or removed in dir.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir makes a directory, and any missing parents, durably.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Move durably moves a file or directory into another directory.
func Move(fs vfs.FS, path, into string) error {
	if err := fs.Rename(path, fs.PathJoin(into, fs.PathBase(path))); err != nil {
		return err
	}
	return errors.Join(SyncDir(fs, into), SyncDir(fs, fs.PathDir(path)))
}
