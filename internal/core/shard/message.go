package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Message goes from one replica of a shard to another. Nothing in it changes
// once it is sent.
type Message struct {
	Shard    topology.ShardID
	From, To topology.NodeID
	Boot     topology.Boot  // The sender's.
	Epoch    topology.Epoch // The sender's.
	Body     Body
}

// Body is one of the types below. There is no way to send Raft a snapshot, a
// proposal or a transfer, so no peer can make it do those things.
type Body interface {
	kind() byte
	append(b []byte) []byte
	read(r *wire.Reader)
}

// Renewal asks a voter for a fresh promise, and keeps it informed.
type Renewal struct {
	lease.Renewal
	Cursors Cursors
	Serving bool       // The owner's grant is released, and it takes requests.
	Admit   Admission  // Zero unless the receiver is waiting to be vouched for.
	Trim    *TrimPoint // For the witness only.
}

// Admission tells a restarted replica which entry vouches for it.
type Admission struct {
	Boot  topology.Boot
	Index uint64
}

// TrimPoint is a point that a majority of the voters holds without the witness. The
// witness may forget what comes before it, or start from it if it never had that much.
type TrimPoint struct {
	Point
	Members quorum.Members // As of that point.
	Grant   Grant
}

// Cursors say how far the owner's log has come.
type Cursors struct {
	Committed uint64
	Released  uint64
	InBoth    uint64 // Released, and held in both regions.
	// Near is released as soon as the receiver has synced it, and Paired as soon as
	// Partner has too. See near.go.
	Near, Paired uint64
	Partner      topology.NodeID
	PartnerWaits bool // It holds calls, so acknowledgements go to it as well.
}

// Notice brings a replica that waits for a record the news that it is released.
type Notice struct{ Cursors Cursors }

// Report is a replica's standing. It answers a renewal, and goes to all members
// while there is no owner.
type Report struct {
	SentAt  lease.Instant
	Wall    ledger.Micros
	Trust   lease.Trust
	Memory  lease.Memory
	End     Point
	Settled Point // Committed, and no earlier than its last change of members.
	// Committed is sent only by a full replica, during a recovery that accepts loss. See rewind.
	Committed *TrimPoint
	Hears     []topology.NodeID
	Stalled   bool
	Behind    bool
	Resting   bool
	Full      bool // Its disk is nearly full, or it is a witness that has spent its budget.

	Holder   topology.NodeID // Whom it has made a promise,
	BoundFor time.Duration   // and for how much longer.
	Accepted lease.Renewal   // The renewal that this answers, if it was accepted.

	Claims bool            // It owns the message's epoch, or stands for it.
	Heir   topology.NodeID // It has just given the shard up, to this replica.
	Asking bool            // It wants a report in return.
}

// VoteRequest is a bid for the message's epoch.
type VoteRequest struct {
	End Point
	// Unanimous invites replicas that nobody has vouched for to vote too.
	Unanimous bool
}

// Vote grants a VoteRequest. A refusal is silence.
type Vote struct {
	For    topology.Boot // So that a candidate's next boot cannot use it.
	Trust  lease.Trust
	Memory lease.Memory
}

// Append carries the entries that follow Prev.
type Append struct {
	Prev    Point
	Entries []Entry
	Cursors Cursors
	Trim    *TrimPoint // For the witness, if it was spared the entries before these.
	// Bulk marks catch-up, which must not queue ahead of new bets. It is not sent.
	Bulk bool
}

// Ack says that the sender has synced the owner's log up to Index or, if
// Rejected, that its log does not match there and may at Hint.
type Ack struct {
	Index uint64
	// Base is how much of that a witness does not hold, because a majority of the
	// voters had it without the witness. It may never have been sent those entries.
	Base     uint64
	Rejected bool
	Hint     Point
}

// Forward passes requests to the owner. Their answers come back in the log.
type Forward struct{ Requests []ledger.Request }

// Refusal says that the owner has left some forwarded requests undecided.
type Refusal struct {
	Code   Code
	Keys   []ledger.Key
	Detail string
}
