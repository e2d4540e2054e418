package history

import "time"

// Entry is one request and the final answer to it, if one came.
//
// Times are measured from the start of the history. Sent may be taken early
// and Answered late, never the reverse: the audit concludes from them that one
// request was over before another began.
type Entry struct {
	Op Op
	Key
	Bet           Bet    // Place.
	MarketVersion uint64 // Place: a condition, if not zero. A change of status: one of its terms.
	NotAfter      int64  // Place: a condition, if not zero. Microseconds since 1970.
	Blanket       bool   // Suspend: it was asked for as one of many. That is one of its terms.
	Details       Packed // Its other terms.

	Row uint32 // Its number in a trace, from 1. Zero if it was not read from one.
	Via Sites  // The region tried first.
	// Retry marks a request that repeats an earlier one on purpose. Attempts
	// at one request that are not yet final make no entries of their own.
	Retry bool
	// Echo marks a further final answer to a request that has an entry already,
	// as a hedge can bring. It repeats the request. It is audited, not counted.
	Echo bool
	// Shed marks a request that was refused as undecided and, as in a surge, not sent
	// again. Its Result is Unanswered, since it may yet take effect, but its wait is over.
	Shed bool

	Due      time.Duration // When the schedule wanted it sent.
	Sent     time.Duration // Just before the first attempt left.
	Answered time.Duration // Just after the answer came. Ignored if it is Lost.

	Result    Result
	From      Sites  // The region whose node was asked and gave this answer.
	Record    Record // If Result is OK and Op writes.
	DurableIn Sites  // If Result is OK and Op is Place.
	View      View   // If Result is OK and Op reads.
}

// Lost reports whether the client gave up on the request with no answer, and no refusal.
func (e *Entry) Lost() bool { return e.Result == Unanswered && !e.Shed }

// Withheld reports whether the client refused the request by itself, and never sent it.
func (e *Entry) Withheld() bool { return e.Shed && e.Sent == e.Answered }

// Op is the kind of a request.
type Op uint8

// The kinds of request. A resolve, a reopen or a read is an account's if its key is of KindEntry.
const (
	Place Op = iota + 1
	Resolve
	Suspend
	Reopen
	Close
	ReadOwner
	ReadLocal
	Cancel
	Release
	PayOut
	Deposit
	Withdraw
	Freeze
	Exclude
	Reverse
	SetLimit
	ops
)

// Afterwards reports whether the request is a cancel, a release, a payout or a reversal.
func (op Op) Afterwards() bool { return op >= Cancel && op <= PayOut || op == Reverse }

// Banks reports whether the request is a deposit or a withdrawal.
func (op Op) Banks() bool { return op == Deposit || op == Withdraw }

// Reads reports whether the request is answered with a View, not a Record.
func (op Op) Reads() bool { return op == ReadOwner || op == ReadLocal }

// Changes reports whether the request sets the status of a market or an account.
func (op Op) Changes() bool { return op >= Suspend && op <= Close || op == Freeze || op == Exclude }

func (op Op) String() string {
	return name(op, "", "place", "resolve", "suspend", "reopen", "close", "owner read", "local read", "cancel", "release", "payout",
		"deposit", "withdrawal", "freeze", "exclusion", "reversal", "change of limit")
}

// Result is how a request ended.
type Result uint8

// The results. The last three are errors that record nothing.
const (
	Unanswered    Result = iota // It may or may not have taken effect.
	OK                          // It was answered with a record or a view.
	AlreadyExists               // The key is held with other terms.
	NotFound                    // A read met no such market or account.
	Refused                     // Any other final error.
)

func (r Result) String() string {
	return name(r, "unanswered", "ok", "already_exists", "not_found", "refused")
}

// View is the answer to a read.
type View struct {
	Status        Status
	Version       uint64
	Escrow        int64
	Epoch         uint64
	Position      uint64
	Authoritative bool
	ServedBy      string
	Funds         int64 // An account's balance, or the part of a market's escrow that came from funded accounts.
	Held          int64 // An account's.
}

// Fault is an action of the rig, such as a kill or a heal.
type Fault struct {
	Action, Target string
	Began          time.Duration // Just before it was asked for.
	InForce        time.Duration // Just after it took effect.
}

// Disrupts reports whether the action breaks something, rather than mends it.
// Taking a snapshot does, since it pauses the node.
func (f Fault) Disrupts() bool {
	return f.Action != "start" && f.Action != "resume" && f.Action != "heal"
}
