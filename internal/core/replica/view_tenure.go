package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Tenure is what a service may ask and tell a replica that leads. It is good until Listener.OnStepDown.
type Tenure tenure

func (t *Tenure) part() *tenure { return (*tenure)(t) }

// Stage says how far a tenure has come.
type Stage struct {
	Open        bool // It takes requests.
	Serving     bool // Its grant is released and applied.
	HandingOver bool
}

// Stage returns the tenure's.
func (t *Tenure) Stage() Stage { return Stage{t.open, t.serving, t.heir != 0} }

// GrantAt returns the index of its grant. The batches before that are earlier owners'.
func (t *Tenure) GrantAt() uint64 { return t.grantAt }

// MayInherit reports whether it may open before it serves. See tenure.mayInherit.
func (t *Tenure) MayInherit() bool { return t.part().mayInherit() }

// Open says that the service has begun to take requests.
func (t *Tenure) Open() { t.part().markOpen() }

// Deciding reports whether it is open, has its lease, and is not handing over.
func (t *Tenure) Deciding() bool { return t.part().deciding() }

// Lease is for owner reads, which wait for a round of renewals.
func (t *Tenure) Lease() *lease.Lease { return t.lease }

// Renew begins such a round now.
func (t *Tenure) Renew() { t.part().renew() }

// Propose appends a copy of a batch to the log.
func (t *Tenure) Propose(batch []byte) { t.followers.propose(shardlog.EntryBatch, batch) }

// ExpectCalls says that calls wait at a replica, which should hear promptly of what is released.
func (t *Tenure) ExpectCalls(at topology.NodeID) { t.followers.expectCalls(at) }

// The clock.

// DecisionTime returns the time to put on records, and whether it may be used to judge notAfter.
func (t *Tenure) DecisionTime() (now schema.Micros, agreed bool) { return t.group.decisionTime() }

// ClockAgreedLately reports whether a bet with a notAfter should wait for new readings of the peers' clocks.
func (t *Tenure) ClockAgreedLately() bool { return t.group.clockAgreedLately() }

// Room in the log.

// BatchBytes returns the size at which to seal a batch. It is below MaxBatchBytes on a narrow path.
func (t *Tenure) BatchBytes() int { return t.followers.batchBytes() }

// WhyRefusing says why it takes no new bets, or is empty. If it takes none, full says whether the disks are full.
func (t *Tenure) WhyRefusing() (why string, full bool) {
	why = t.part().whyRefusing()
	return why, why != "" && t.part().room().whyFull() != ""
}

// RefusesResolves reports whether it has no room for those either.
func (t *Tenure) RefusesResolves() bool { return t.part().whyRefusingResolves() != "" }

// TooFarBehindForResolves is RefusesResolves, but for the disks.
func (t *Tenure) TooFarBehindForResolves() bool { return t.part().whyBehindForResolves() != "" }

// Backlogged reports whether a commit has been overdue, and some voter is throttled still.
func (t *Tenure) Backlogged() bool { return t.backlogged }

// Spare lowers what the owner's own disk can spare to what any other that it needs can.
func (t *Tenure) Spare(own peers.Spare) peers.Spare { return t.part().room().spare(own) }

// NoteCrowd says that a bet has been refused for a backlog, and will be back.
func (t *Tenure) NoteCrowd() { t.followers.noteCrowd() }

// CrowdAt returns when that last happened, by Time.Awake.
func (t *Tenure) CrowdAt() lease.Instant { return t.followers.crowdAt }
