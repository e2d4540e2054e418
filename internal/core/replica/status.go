package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Status is one replica's account of itself, for routing and for operators.
type Status struct {
	Shard topology.ShardID
	Role  Role
	Epoch topology.Epoch  // The newest that this replica has heard of.
	Owner topology.NodeID // Zero if it knows of none.
	Grant shardlog.Grant  // The newest that it knows to be committed.
	Lease time.Duration   // What is left of the owner's lease, or of this replica's promise.

	Members quorum.Members

	Base, Last, Committed, Released, Applied uint64 // Indexes in the log. It starts after Base.
	// LastEpoch is that of the entry at Last.
	LastEpoch topology.Epoch
	// Floor is what a candidate's log must reach to get this replica's vote, if its own does not. Otherwise it is zero.
	Floor shardlog.Point
	// Horizon is the last entry that may be read from its disk and shown. It is zero if none may.
	Horizon shardlog.Point

	// Waiting is empty while the shard takes bets, as far as this replica can
	// tell. Otherwise it says for what or whom the shard waits, and Wait says it to a program.
	Waiting string
	Wait    Wait
	// Amnesiac means that the replica is known to have lost data, and has no floor that makes up for it.
	Amnesiac bool
	// DiskHung means that its disk has stopped finishing writes.
	DiskHung bool
	// Asked means that a replica in search of an owner has just counted on this one.
	Asked bool
	// Unassigned means that it is Amnesiac, and that its node is not meant to keep the shard. The node fills it in.
	Unassigned bool
	// Copied is how many of the entries up to Base a rebuild has copied. The node fills it in.
	Copied uint64

	// Only the owner knows the rest.
	ClockDisputed bool                 // No majority agrees with its wall clock, so bets with a deadline are left undecided.
	Halts         []schema.HaltInForce // Its bets are rejected until these end.
	StandIn       bool                 // The witness is standing in for the other region.
	Redundant     bool                 // Every voter is vouched for, answering and up to date.
	Replaceable   bool                 // The other voters could carry on without the owner.
	// Lag is the entries that the majority which would take over from this region has yet to sync.
	Lag uint64
	// Takeover estimates how long the other region would need to take bets, if this one died now: the
	// lease, an election and CatchUp. Shards catch up over the same links, so their CatchUps add up.
	Takeover, CatchUp time.Duration
	Followers         []Follower
	// OpenTransfers counts the debits, releases and payouts that another shard has yet to follow up, and
	// OverdueTransfers those of them that it has left unanswered for seconds.
	OpenTransfers, OverdueTransfers int
	Reconciling                     bool // See reconcile.go.
	ReconcilingInVain               bool
	FundsOnHold                     bool // See ledger/hold.go.
	// OldestTransfer is the age of the oldest that the owner has asked about in vain, or zero.
	OldestTransfer time.Duration
	Occupancy      Occupancy
	// PlacedAs is the rank from the last Steer, and PlacedIn the sites in which those nodes are the shard's only members.
	PlacedAs []topology.NodeID
	PlacedIn topology.Sites
}

// Follower is what an owner knows of another replica.
type Follower struct {
	Node    topology.NodeID
	Synced  uint64 // The index up to which it holds the owner's log.
	Healthy bool   // Vouched for, answering and up to date.
}

// Role is what a replica can do for clients just now. Higher is better.
type Role uint8

// The roles.
const (
	Unvouched  Role = iota // It has restarted, and neither votes nor answers yet.
	Seat                   // A voter at the witness. It has no ledger.
	Rebuilding             // A voter in a region that has skipped its history, and has no ledger until that is copied.
	Behind                 // It is too far behind to give timely answers, or its disk has stalled.
	Ownerless              // It knows of no owner, and holds calls until there is one.
	Following              // It answers retries and local reads, and passes the rest on.
	Owning                 // It decides.
)

var roleNames = [...]string{"unvouched", "witness", "rebuilding", "behind", "ownerless", "following", "owner"}

// Current reports whether the replica is vouched for and keeping up.
func (r Role) Current() bool { return r != Unvouched && r != Rebuilding && r != Behind }

func (r Role) String() string { return roleNames[r] }

// HoldsAccounts reports whether the hold on funds keeps anybody waiting. A cluster with only plain accounts need never end it.
func (st *Status) HoldsAccounts() bool { return st.FundsOnHold && st.Occupancy.Accounts > 0 }

// Occupancy counts what an owner's shard keeps in memory for as long as it is in use.
type Occupancy struct {
	Accounts, Debtors int
	UnpaidMarkets     int // They are closed, and hold funded money.
	// AccountsShare and MarketsShare are 1 at the shard's bounds. They are 0 if it has none.
	AccountsShare, MarketsShare float64
}
