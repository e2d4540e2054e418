package call

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Call is a validated request, with the ticket that says where its answer goes. It takes 400 bytes, so it is only
// for the moment in which a call is looked at. Wherever many wait, they are in a [Slab].
type Call struct {
	Request schema.Request
	Ticket
	Progress
	Token uint16 // A hash of the sender's token, so that one sender's flood is not held against another.
	// Doubted marks a write whose token may have been revoked. It gets the record that its key
	// already has at this node, if there is one. It makes none, and never leaves the node.
	Doubted bool
	// Patience, unless it is zero, is how long a proxy waits for the answer. Only the line looks at it.
	Patience time.Duration
}

// Progress is set by the replica that holds a call. One that moves funds goes through its queue several times.
type Progress struct {
	Deadline   lease.Instant // Zero until the replica first takes the call.
	OtherTerms bool          // The request has its debit's terms, and the caller sent others.
	AskedOwner bool          // A payout has gone on to ask its account's owner.
	Credited   bool          // The credit of its release or payout is released.
}

// WhyDoubted explains the refusal of a doubted write.
const WhyDoubted = "this node is out of touch, and may have missed the revocation of a token: send it again, in either region"

// Class is all that routes and queues need to know of a request. Package shard assigns it.
type Class struct {
	Priority Priority
	Reach    Reach
	Vital    bool // It is the operator's means to stop a flood, so no flood keeps it out.
	Timed    bool // It is a bet with a notAfter. Its owner must check its clock first.
	Unpaid   bool // It is a funded bet that has yet to be debited.
	Paid     bool // It is a bet that has been debited. To turn it away would leave its money held.
	// Busy is set on the way, and follows from no request: its market has much of its token's writes, and so takes turns with the rest.
	Busy bool
}

// Priority names one of a replica's queues.
type Priority uint8

// The priorities, highest first.
const (
	Stop     Priority = iota // Suspensions, freezes, halts and the registry.
	Urgent                   // Resolves, and other changes.
	Ordinary                 // Bets, what follows from them, and lookups.
	Reads
	Bulk // Releases, payouts and their credits, which come by the million when a market is settled.
	Priorities
)

// Reach says which replica can take a request.
type Reach uint8

// The reaches.
const (
	Nearest   Reach = iota // Any replica takes a write, and passes it to the owner.
	InRegion               // A local read.
	Owner                  // Any other read.
	TellOwner              // A Settle, which gets no answer.
)
