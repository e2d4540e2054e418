package segment

import (
	"cmp"
	"log/slog"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Options says where a log is and what is known of it from outside.
type Options struct {
	FS  files.FS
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
	Tuning   Tuning
}

// Tuning is left at zero, except by tests, which reach in kilobytes what
// otherwise takes gigabytes.
type Tuning struct {
	// SegmentBytes is the size at which a segment is full. It bounds what Open replays.
	SegmentBytes int64
	// OpenFiles bounds the segments that are kept open for reading.
	OpenFiles int
}

func (t Tuning) withDefaults() Tuning {
	return Tuning{SegmentBytes: cmp.Or(t.SegmentBytes, 64<<20), OpenFiles: cmp.Or(t.OpenFiles, 512)}
}

// reclaimBytes is how much must have been forgotten to be worth an early roll.
func (t Tuning) reclaimBytes() int64 { return t.SegmentBytes / 8 }
