package segment

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/descriptors"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Options says where a log is and what is known of it from outside.
type Options struct {
	FS     files.FS
	Runner background.Runner
	// Random draws the salts of checksums. Background tasks call it.
	Random func() uint64
	Log    *slog.Logger
	Tuning Tuning

	Dir string
	// NodeHash is a hash of the cluster and the node. A log with another hash is
	// damaged, and nothing in it is kept.
	NodeHash uint64
	// MinMark is a mark that the log is known to have reached. A log that ends before it
	// has lost synced writes, even if its end looks like a torn write.
	MinMark topology.Mark
	// HasPeers means that the caller will fetch the entries that Holes lists.
	// Otherwise no damage is healed.
	HasPeers bool
	// InVolumes returns the entry through which the disk has a shard's volumes. Only Repair asks, since the
	// log's own record of that may be among what it gives up. Nil means that there are none.
	InVolumes func(topology.ShardID) uint64
	// OnDamage is told of damage that will not be healed.
	OnDamage func(error)
}

// Tuning lets tests and the simulator reach in kilobytes what otherwise takes
// gigabytes. A field that is zero gets the value that servers use. None of them
// is part of the format, so a log may be reopened with other values.
type Tuning struct {
	// SegmentBytes is the size at which a segment is full. It bounds what Open replays.
	SegmentBytes int64
	// PreallocateBytes is how many zeros are written ahead of small appends, at most 128 KiB.
	PreallocateBytes int64
	// OpenFiles bounds the segments that are kept open for reading.
	OpenFiles int
	// ScrubStepBytes is how much one task of the scrubber reads.
	ScrubStepBytes int
	// ScrubPause is the wait between two passes of the scrubber.
	ScrubPause time.Duration
}

func (t Tuning) withDefaults() Tuning {
	t.SegmentBytes = cmp.Or(t.SegmentBytes, 64<<20)
	t.PreallocateBytes = min(cmp.Or(t.PreallocateBytes, maxPreallocateBytes), maxPreallocateBytes)
	t.OpenFiles = cmp.Or(t.OpenFiles, descriptors.Share(512))
	t.ScrubStepBytes = cmp.Or(t.ScrubStepBytes, 1<<20)
	t.ScrubPause = cmp.Or(t.ScrubPause, 2*time.Second)
	return t
}

// reclaimBytes is how much must have been trimmed to be worth an early roll.
func (t Tuning) reclaimBytes() int64 { return t.SegmentBytes / 8 }
