package store

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

// Hole is a run of one shard's entries that cannot be read.
type Hole = segment.Hole

// Holes lists the damaged entries for which the disk needs a peer's copy.
func (d *Disk) Holes() []Hole { return append(d.log.Holes(), d.shelf.Holes()...) }

// Fill takes a peer's copies of some entries, which it now owns.
func (d *Disk) Fill(id topology.ShardID, copies []shardlog.Entry) {
	d.log.Fill(id, copies)
	d.shelf.Fill(id, copies)
}
