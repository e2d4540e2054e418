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
	Peek    Step = "peek"    // It says its generation and its holes, and goes on as it was.
	Date    Step = "date"    // It says when the newest record in a range of entries was decided, and goes on likewise.
	Inspect Step = "inspect" // It says where a generation's logs end in a store, and goes on likewise.
	Fill    Step = "fill"    // It takes copies of damaged entries, and goes on likewise. See mend.go.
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

	Store       topology.Site    `json:",omitzero"` // For Inspect, and for a Read of that region's store in place of the node's disk.
	Shard       topology.ShardID `json:",omitzero"` // For Date, Read, Extend and Fill.
	First, Last uint64           `json:",omitzero"` // For Date and Read.
	Now         ledger.Micros    `json:",omitzero"` // For Date, by the operator's clock.
	Prev        shard.Point      `json:",omitzero"` // For Extend, with Entries.
	Entries     []shard.Entry    `json:",omitempty"`
	End         shard.Place      `json:",omitzero"` // For Fill, with Entries: where their chain leads, at the hole's end.

	Plan       *Plan               `json:",omitempty"` // For Save.
	Generation topology.Generation `json:",omitzero"`  // For Inspect and Apply.
}

// Reply is a node's answer to a Request.
type Reply struct {
	// After Peek and Stop.
	Saved
	Holes []Hole `json:",omitempty"` // Those that it has found so far.

	// After Stop.
	Cluster     Cluster              `json:",omitzero"`
	Incarnation topology.Incarnation `json:",omitzero"`
	Self        registry.Node        `json:",omitzero"` // With the addresses in its own configuration.
	Registry    *registry.Registry   `json:",omitempty"`
	Configured  []string             `json:",omitempty"` // The hashes of the tokens in its own configuration.
	Holdings    []shard.Holding      `json:",omitempty"` // In the order of topology.Shards.

	Stored  []shard.Place `json:",omitempty"` // After Inspect, in the order of topology.Shards. Empty if the region has no store.
	Entries []shard.Entry `json:",omitempty"` // After Read.
	Damaged bool          `json:",omitzero"`  // In place of Entries, if the first has rotted.
	Newest  ledger.Micros `json:",omitzero"`  // After Date. Zero if there is no record.
}
