package generation

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Step is one thing that a run asks of a node. The package's comment gives their order.
type Step string

// The steps.
const (
	Peek    Step = "peek" // It says its generation, and goes on as it was.
	Date    Step = "date" // It says when the newest record in a range of entries was decided, and goes on likewise.
	Stop    Step = "stop"
	Release Step = "release"
	Read    Step = "read"
	Extend  Step = "extend"
	Save    Step = "save"
	Apply   Step = "apply"
)

// MaxReadBytes bounds the entries in a reply to Read, but for the first.
const MaxReadBytes = 512 << 10

// Request is a step, and what it needs.
type Request struct {
	Step Step
	Run  uint64 `json:",omitzero"` // Random, and never zero.

	Shard       topology.ShardID `json:",omitzero"` // For Date, Read and Extend.
	First, Last uint64           `json:",omitzero"` // For Date and Read.
	Prev        shard.Point      `json:",omitzero"` // For Extend, with Entries.
	Entries     []shard.Entry    `json:",omitempty"`

	Plan       *Plan               `json:",omitempty"` // For Save.
	Generation topology.Generation `json:",omitzero"`  // For Apply.
}

// Reply is a node's answer to a Request.
type Reply struct {
	Saved // After Peek and Stop.

	// After Stop.
	Cluster     Cluster              `json:",omitzero"`
	Incarnation topology.Incarnation `json:",omitzero"`
	Self        registry.Node        `json:",omitzero"` // With the addresses in its own configuration.
	Registry    *registry.Registry   `json:",omitempty"`
	Holdings    []shard.Holding      `json:",omitempty"` // In the order of topology.Shards.
	Holes       []Hole               `json:",omitempty"` // Those that it has found so far.

	Entries []shard.Entry `json:",omitempty"` // After Read.
	Damaged bool          `json:",omitzero"`  // In place of Entries, if the first has rotted.
	Newest  ledger.Micros `json:",omitzero"`  // After Date. Zero if there is no record.
}

// maxLookBack bounds the entries that are read to find a shard's newest record. Only elections and restarts write others.
const maxLookBack = 4096

// NewestRecord answers Date. It reads a log back from the end of a range, an entry at a time, until it finds a record.
// Halts do not count. An earlier salvage wrote one, whose time would pass over the bets that it gave up.
func NewestRecord(first, last uint64, read func(index uint64) (shard.Entry, error)) (newest ledger.Micros, err error) {
	for index := last; newest == 0 && err == nil && index >= max(first, 1) && last-index < maxLookBack; index-- {
		var e shard.Entry
		if e, err = read(index); err == nil && e.Batch() != nil {
			err = ledger.Scan(e.Epoch, e.Batch(), func(r *ledger.Record) {
				if !r.IsOfHalt() {
					newest = max(newest, r.DecidedAt)
				}
			})
		}
	}
	return newest, err
}
