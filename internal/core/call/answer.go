package call

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Ticket says who gets a call's answer.
type Ticket struct {
	Caller Caller
	Tag    uint64 // Chosen by Caller, to match the answer to its call.
	Pass   Pass
	Aside  bool // The call has had its notice. See SetAside.
}

// Pass is what a write is given as it leaves the line of the node that it entered at. It goes back with the answer. Zero is none.
type Pass uint32

// Caller receives exactly one answer for each of its calls, within seconds.
type Caller interface {
	// Answer may be called from any goroutine, and must be quick and never
	// block. It may copy *a, but not keep the pointer.
	Answer(tag uint64, a *Answer)
}

// Answer is the result of a call.
type Answer struct {
	Code    Code
	Subcode Subcode

	// For OK, except to a Read or a List.
	Record    ledger.Packed
	DurableIn topology.Sites

	// For a record that moves funds, and a reading of an opened account: the log has it up to here.
	Stamp schema.Stamp

	// For a funded bet that waited at this node: how long its account's shard took to answer, or was waited for.
	Debiting time.Duration

	// For OK to a Read or a List.
	Reading *Reading

	// For the other codes: what is wrong, in words for people, and, if the
	// call is undecided, how soon it is worth sending again.
	Detail     string
	RetryAfter time.Duration
}

// Code is the outcome of a call. A rejected bet is OK, since a rejection is a record too.
type Code uint8

// The codes. After Unavailable or Overloaded the request's fate is unknown,
// and it is safe to send again, in either region.
const (
	OK          Code = iota
	NotFound         // No such record or market yet. Never final.
	Conflict         // The key was used with other terms. Final, and nothing was recorded.
	Unavailable      // No owner could be reached in time.
	Overloaded       // A queue was full.
	OtherKind        // From the gateway: see ledger.Request.BetsOnly.
)

// WhyNoMoreCanWait explains the refusal of a call whose shard has no owner.
const WhyNoMoreCanWait = "no owner of this market's shard is taking requests, and no more can wait for one"

// Undecided reports whether the request should be sent again.
func (c Code) Undecided() bool { return c == Unavailable || c == Overloaded }

// Reading is a view of a market or an account, and where it came from.
type Reading struct {
	schema.View
	Epoch         topology.Epoch
	ServedBy      topology.NodeID
	Authoritative bool           // The view includes every record acknowledged before the read was sent.
	Horizon       shardlog.Point // See Status.Horizon. It is not relayed to other nodes.
	Books         *ledger.Books  // As at Horizon, if Node.AskHorizon asked for them. Nor are they relayed.
}

// Reply is an answer and its address.
type Reply struct {
	Ticket
	Answer Answer
}
