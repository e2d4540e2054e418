package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Config says which replica this is, and how it behaves.
type Config struct {
	Shard       topology.ShardID
	Self        topology.NodeID
	Boot        topology.Boot
	Incarnation topology.Incarnation
	// Founders are the shard's voters when the cluster was created, in the
	// order in which they should own it.
	Founders []topology.NodeID

	Lease        time.Duration
	StandInAfter time.Duration // Zero means never.
	// Settle is how long a better-placed replica must stay healthy before it is handed the
	// shard. Otherwise a flapping node would cause a failover each time that it went down.
	Settle time.Duration
}

// atWitness reports whether this replica is a seat at the witness, which has no ledger.
func (c *Config) atWitness() bool { return !c.Self.Site().IsRegion() }

// Time is the node's clocks, read together.
type Time struct {
	Mono lease.Instant // Leases and promises go by this.
	// Awake leaves out the times when the node was paused or starved, and could hear nothing.
	// Impatience with others goes by this, so that a node does not blame them for its own stalls.
	Awake lease.Instant
	Wall  ledger.Micros // Only stamps records, and judges their notAfter.
}

const (
	// maxBatchBytes is the size at which a batch is sealed early. It is small because looking up
	// one record reads its whole batch.
	maxBatchBytes = 32 << 10
	// maxApplyBytes bounds the entries applied in one Flush.
	maxApplyBytes = 64 << 10
	// maxForward bounds the requests of one Forward.
	maxForward = 1024
	// behindEntries is how far a replica may lag and still count as up to date.
	behindEntries = 256
)
