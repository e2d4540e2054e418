package store

import (
	"cmp"
	"log/slog"
	"math/rand/v2"

	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

// Options is everything that storage takes from the outside world. The zero value
// is the real machine. The simulator passes a memfs, its own Runner and a seeded
// Random, and then the same calls always leave the same bytes on the disk.
type Options struct {
	FS     files.FS
	Runner background.Runner
	// ChoreRunner runs the tasks that nothing waits for. Nil means Runner.
	ChoreRunner background.Runner
	// Random draws incarnations and the salts of checksums. It must be safe for
	// concurrent use if the Runner is concurrent.
	Random  func() uint64
	Log     *slog.Logger // Nil discards.
	Tuning  Tuning
	Volumes shelf.Tuning
	Stores  shelf.Stores // Nil if the node's site has no store.
}

// Tuning lets tests and the simulator use small files.
type Tuning = segment.Tuning

// at returns the directory at path, with defaults for the options that are not set.
func (o Options) at(path string) directory {
	if o.FS == nil {
		o.FS = files.OS
	}
	if o.Runner == nil {
		o.Runner = background.Goroutines{}
	}
	if o.Random == nil {
		o.Random = rand.Uint64
	}
	return directory{
		fs: o.FS, path: path, runner: o.Runner, choreRunner: o.ChoreRunner, random: o.Random, tuning: o.Tuning, volumes: o.Volumes, stores: o.Stores,
		logger: cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
	}
}
