package shelf

import (
	"cmp"
	"log/slog"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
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
	Record func(id topology.ShardID, through shard.Point, done func(error))
	// Stores is nil if the node's site has no store.
	Stores Stores
	// NewAside makes a folder for files that may be last copies, and that the log has no place for.
	NewAside func() (string, error)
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
}

func (t Tuning) withDefaults() Tuning {
	t.VolumeBytes = cmp.Or(t.VolumeBytes, volume.DefaultBytes)
	t.PieceBytes = cmp.Or(t.PieceBytes, 256<<10)
	t.BlockBytes = cmp.Or(t.BlockBytes, volume.DefaultBlockBytes)
	t.StepBytes = cmp.Or(t.StepBytes, 256<<10)
	return t
}
