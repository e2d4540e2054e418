package shelf

import (
	"cmp"
	"log/slog"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/space"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Options is everything that a shelf takes from the outside world.
type Options struct {
	FS     files.FS
	Runner background.Runner
	Log    *slog.Logger
	Tuning Tuning

	Dir string // It is made when the first file is.
	// Space returns the room on the disk.
	Space func() space.Space
	// Packs is false at a witness, which trims its log instead.
	Packs bool
	// Record has the log take note that a replica is packed through an entry, and calls done once that is synced or has failed.
	Record func(id topology.ShardID, through shardlog.Point, done func(error))
	// Stores is nil if the node's site has no store.
	Stores Stores
	// NewAside makes a folder for files that may be last copies, and that the log has no place for.
	NewAside func() (string, error)
	// NewLastingAside makes one that is never deleted, for files that no peer will send again.
	NewLastingAside func() (string, error)
}

// Tuning sizes volumes. A zero field takes its default. A shelf may be reopened with other values.
type Tuning struct {
	// VolumeBytes is volume.Cutter's Limit. Replicas make the same volumes if they have the same.
	VolumeBytes int64

	// The rest let tests and the simulator reach in kilobytes what otherwise takes gigabytes.

	// PieceBytes is the size of entries under which a piece is written again with the next.
	// So a shard has at most VolumeBytes / PieceBytes pieces, however slowly it grows.
	PieceBytes int64
	// BlockBytes is that of volume.Writer.
	BlockBytes int
	// StepBytes is how much one task reads or writes. It is the most that a sync of the log finds queued ahead of it.
	StepBytes int
	// Each does n searches of the stores, and fails if any does. By default they overlap. The simulator gives InTurn.
	Each func(n int, search func(i int) error) error
	// Compute runs the decoding of a block. By default half of the process's threads may do so at once.
	Compute func(decode func())
}

func (t Tuning) withDefaults() Tuning {
	t.VolumeBytes = cmp.Or(t.VolumeBytes, volume.DefaultBytes)
	t.PieceBytes = cmp.Or(t.PieceBytes, 256<<10)
	t.BlockBytes = cmp.Or(t.BlockBytes, volume.DefaultBlockBytes)
	t.StepBytes = cmp.Or(t.StepBytes, 256<<10)
	if t.Each == nil {
		t.Each = sideBySide(maxSearchers)
	}
	if t.Compute == nil {
		t.Compute = atMost((runtime.GOMAXPROCS(0) + 1) / 2)
	}
	return t
}

// atMost returns a Tuning.Compute. Dozens of reads may wait for a disk at once. If they all decoded at once
// they would take every thread, and bets would wait: Go looks at its sockets only when it has a thread idle.
func atMost(threads int) func(func()) {
	busy := make(chan struct{}, threads)
	return func(decode func()) {
		busy <- struct{}{}
		defer func() { <-busy }()
		decode()
	}
}

// maxSearchers is how many goroutines may help a node's calls to search the stores.
const maxSearchers = 256

// InTurn is a Tuning.Each that starts no goroutine.
var InTurn = sideBySide(0)

// sideBySide returns a Tuning.Each whose callers share some goroutines. Each does its last search
// itself, and any other for which there is none free.
func sideBySide(goroutines int64) func(int, func(int) error) error {
	free := semaphore.NewWeighted(goroutines)
	return func(n int, search func(int) error) (err error) {
		var others errgroup.Group
		for i := 0; i < n && err == nil; i++ {
			if i == n-1 || !free.TryAcquire(1) {
				err = search(i)
				continue
			}
			others.Go(func() error {
				defer free.Release(1)
				return search(i)
			})
		}
		return cmp.Or(others.Wait(), err)
	}
}
