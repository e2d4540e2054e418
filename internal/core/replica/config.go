package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// Config says which replica this is, and how it behaves.
type Config struct {
	Shard       topology.ShardID
	Self        topology.NodeID
	Boot        topology.Boot
	Seed        uint64 // Random, and new for each boot.
	Incarnation topology.Incarnation
	// Founders are where placement put the shard when the cluster was created, best owner first.
	Founders []topology.NodeID
	Start    Start
	Peers    Peers
	Shards   int // In the cluster. They share its links.

	Lease        time.Duration
	StandInAfter time.Duration // Zero means never.
	// Settle is how long a better-placed replica must stay healthy before it is handed the
	// shard. Otherwise a flapping node would cause a failover each time that it went down.
	Settle time.Duration
	// SkipFrom is the least number of entries that an empty replica skips, instead of replaying them. Zero means never.
	SkipFrom uint64
	// MaxLiveMarkets bounds the markets that are open or suspended, or hold funded money, since each is
	// in every replica's memory. MaxAccounts does the same for funded accounts. Zero means no bound.
	MaxLiveMarkets, MaxAccounts int
	// NeverRan reports whether this node is sure that it has never heard another, in any boot. Nil means no.
	NeverRan func(topology.NodeID) bool
	// Replaced reports whether the node has caught up on another machine, since a replica with such a memory was whole on this disk. Nil means no.
	Replaced func(lease.Memory) bool
	// Revoked reports whether the node takes a request's bearer to be revoked. Nil means no.
	Revoked func(bearer uint64) bool
	// TokensLapsed reports whether the node's lease on its tokens has run out, so that it may have missed a revocation. Nil means no.
	TokensLapsed func() bool
	// Protocol returns the version that the node knows to be in force. Nil means the newest.
	Protocol func() protocol.Version
	// FundedOnly reports whether the cluster takes no bet from a plain account. Nil means that it takes them.
	FundedOnly func() bool
	// CoolingOff returns how long the rise of an account's limit waits. Nil means ledger.DefaultCoolingOff.
	CoolingOff func() time.Duration
	// Gathering, if set, reports whether new requests should wait to be forwarded with others in a later turn.
	Gathering func() bool
	// ShortOfCPU reports whether the node's loop needs most of a core, or has to wait for one. Nil means no.
	ShortOfCPU func() bool
	// Stopped, if set, reports whether the node knows of no owner of a shard, or of one that is blocked. See Wait.OwnerIsBlocked.
	Stopped func(topology.ShardID) (ownerless, blocked bool)
}

// atWitness reports whether this replica is in the third site, which counts differently for release, and trims its log.
func (c *Config) atWitness() bool { return !c.Self.Site().IsRegion() }

// Peers is the node's view of the others. The replica judges no node for itself.
type Peers interface {
	Of(topology.NodeID) *peers.Facts
	CouldDoWithout(enough func(counts func(topology.NodeID) bool) bool) bool
}

// Time is the node's clocks, read together.
type Time = peers.Time

const (
	// MaxBatchBytes is the size at which a batch is sealed early. It is small because looking up
	// one record reads its whole batch.
	MaxBatchBytes = 32 << 10
	// BehindEntries is how far a replica may lag and still count as up to date, in any shard. See release.slack.
	BehindEntries = 256
	// lagEntries is more than a replica lacks that has been keeping up.
	lagEntries = BehindEntries / 4
)
