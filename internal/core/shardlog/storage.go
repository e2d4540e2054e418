package shardlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Write is a change to one replica's storage. Its parts take effect in the
// order of the fields. After a crash a replica's storage must hold some prefix
// of its writes, each whole or not at all, including all that were reported as
// synced.
type Write struct {
	Shard topology.ShardID
	// Base, unless zero, forgets the entries up to and including it. Only the
	// witness does that, and an empty replica that skips.
	Base Point
	// Reset forgets the entries after Base too. Base may then lie anywhere: beyond
	// them, or before the old one, even at zero.
	Reset bool
	// Entries are consecutive, and replace everything from the first one's index on.
	Entries []Entry
	// State, unless nil, replaces the replica's small state. Storage does not look inside.
	State []byte
}

// Stored is what a replica's storage holds at boot. The zero value is an empty log.
type Stored struct {
	State []byte
	Base  Point  // The log starts after this point.
	Last  uint64 // The last entry's index, or Base.Index if there are none.
	// Epochs lists, in order, the first entry after Base of each epoch.
	Epochs []Point
	// CutBack means that damage has cost this one replica some of its writes, on a
	// disk that has kept its incarnation. It lasts until State is next written.
	CutBack bool
}

// Point returns the point of an entry that the log has, without reading it.
func (s Stored) Point(index uint64) Point { return PointAt(s.Base, s.Epochs, index) }

// Log reads back a replica's entries.
type Log interface {
	// Entries returns the entries from index lo up to but not including hi:
	// always the first, and then as many as keep their data within maxBytes.
	// It is asked only for entries that were synced, but on any goroutine. If a Write
	// replaces or forgets them meanwhile, it may return the old ones or an error.
	// The caller keeps the result. It stops short of a damaged entry, and if that
	// is the first, returns an error that wraps ledger.ErrMending.
	Entries(lo, hi uint64, maxBytes int) ([]Entry, error)
}

// ErrForgotten is wrapped by a Log's error for an entry before its start. Work that was begun before a replica forgot its history may meet it.
var ErrForgotten = errors.New("the log has forgotten the entry")

// A Log never waits for a store, so one that hangs holds up only the reads that have asked for it, in lanes of their own.
var (
	// ErrArchived is a Log's error for an entry that the disk has left to a store. Read it again through WithStores.
	ErrArchived error = storeError("the entry is only in the archive")
	// ErrNoStore is wrapped by the error of that second read, if no store gives the entry.
	ErrNoStore error = storeError("no store of the archive can be read")
)

// storeError is an ErrReadLater that does not speak of the disk.
type storeError string

func (e storeError) Error() string { return string(e) }
func (storeError) Unwrap() error   { return ErrReadLater }

// WithStores returns the same log, reading from the stores what its disk has left to them. That may take seconds.
func WithStores(log Log) Log {
	if evicts, ok := log.(interface{ WithStores() Log }); ok {
		return evicts.WithStores()
	}
	return log
}

// Picker is a Log that can read one record for less than its entry costs. See ledger.Picker.
type Picker interface {
	Pick(index uint64, key []byte) (Entry, error)
}

// Locator is what a Log must also be, if its ledger's index is ever thinned. See ledger.Volumes.
type Locator interface {
	Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error)
}

func PointAt(base Point, epochs []Point, index uint64) Point {
	if index == base.Index {
		return base
	}
	i := len(epochs) - 1
	if epochs[i].Index > index {
		i = sort.Search(i, func(i int) bool { return epochs[i].Index > index }) - 1
	}
	return Point{index, epochs[i].Epoch}
}

// ErrReadLater is wrapped by the error of a read that the system could not make just now. It is waited
// out as damage is, but says nothing against the entry.
var ErrReadLater = fmt.Errorf("the disk cannot be read just now: %w", ledger.ErrMending)

// Rotted reports whether a read met an entry that is damaged, and waits for a peer's copy.
func Rotted(err error) bool {
	return errors.Is(err, ledger.ErrMending) && !errors.Is(err, ErrReadLater)
}

// JoinEpochs takes the first entry of each epoch in two consecutive parts of a log, and returns those of the whole.
func JoinEpochs(earlier, later []Point) []Point {
	return slices.CompactFunc(slices.Concat(earlier, later), func(a, b Point) bool { return a.Epoch == b.Epoch })
}
