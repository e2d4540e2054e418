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
	// Settle is how long a better-placed replica must stay healthy before it
	// is handed the shard. It keeps a flapping node from taking shards down with it.
	Settle time.Duration
	// CatchUp paces the reading of old entries for lagging replicas. Shards
	// that are driven together may share one.
	CatchUp Allowance
}

// Time is the driver's two clocks, read together.
type Time struct {
	Mono lease.Instant
	Wall ledger.Micros // Only stamps records, and judges their notAfter.
}

const (
	// RenewEvery is the beat of renewals, and of reports while there is no owner.
	RenewEvery = 50 * time.Millisecond
	// readRoundEvery is the shortest gap between the extra rounds that owner reads ask for.
	readRoundEvery = 10 * time.Millisecond
	// nudgeEvery is how soon an owner asks again after a replica that owes it an acknowledgement.
	nudgeEvery = 100 * time.Millisecond
	// checkpointEvery is how stale the commit index on disk may grow.
	checkpointEvery = time.Second

	// MaxWait is how long a call is held before it is answered Unavailable.
	// It outlasts a failover, so that calls wait one out instead of bouncing.
	MaxWait = 2 * time.Second
	// forwardAgainAfter is how soon calls are passed to the same owner again, in case they were lost.
	forwardAgainAfter = 500 * time.Millisecond
	// retryHint is what an undecided answer advises.
	retryHint = 50 * time.Millisecond

	// maxWaiting bounds the calls that one replica holds, and maxInFlight the
	// records that an owner has decided and not released. Beyond either, a bet
	// is refused as Overloaded. Urgent requests have urgentRoom more.
	maxWaiting  = 128 << 10
	maxInFlight = 64 << 10
	urgentRoom  = 32 << 10
	// maxBatchBytes seals a batch early. Looking up a record reads its whole batch.
	maxBatchBytes = 32 << 10
	// maxReadBytes bounds the entries read from the disk at once, and those applied in one Flush.
	maxReadBytes = 64 << 10
	// maxReadRecords is how many records end one Flush's owner reads. The last page may go over.
	maxReadRecords = ledger.MaxPage
	// maxForward bounds the requests of one Forward.
	maxForward = 1024
	// behindEntries is how far a replica may lag and still count as up to date.
	behindEntries = 256
)

// silence is how long a replica goes unheard before it no longer counts as answering.
func (c *Config) silence() time.Duration { return max(c.Lease/3, 4*RenewEvery) }

// patience is how long an owner waits for a commit, or anyone for their own disk.
func (c *Config) patience() time.Duration { return max(2*c.Lease, 1200*time.Millisecond) }

// electionTime is how long a bid for ownership, or a handover, may take.
func (c *Config) electionTime() time.Duration { return max(c.Lease/2, 6*RenewEvery) }

// Allowance says how much may be read, and when.
type Allowance interface {
	// Allows reports whether anything may be spent now. A read may overdraw the
	// allowance, since its size is known only afterwards.
	Allows(now lease.Instant) bool
	Spend(bytes int)
}

// Budget is a token bucket of bytes. A nil one has no limit.
type Budget struct {
	BytesPerSecond float64
	tokens         float64
	at             lease.Instant
}

// Allows implements Allowance.
func (b *Budget) Allows(now lease.Instant) bool {
	if b == nil {
		return true
	}
	const burst = 10 * time.Millisecond
	b.tokens = min(b.tokens+b.BytesPerSecond*now.Since(b.at).Seconds(), b.BytesPerSecond*burst.Seconds())
	b.at = now
	return b.tokens > 0
}

// Spend implements Allowance.
func (b *Budget) Spend(bytes int) {
	if b != nil {
		b.tokens -= float64(bytes)
	}
}
