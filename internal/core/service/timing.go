package service

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
)

// Every duration of the package is here, but for those of reconciling.

// Calls.
const (
	// MaxWait is how long a call is held before it is answered Unavailable.
	MaxWait = replica.MaxWait
	// readRoundEvery is the shortest gap between the extra rounds that owner reads ask for.
	readRoundEvery = 10 * time.Millisecond
	// fullnessDelay is about the longest from a decision until the owner has heard what it left of a follower's disk.
	fullnessDelay = 200 * time.Millisecond
	// stalledLookupAfter is how long a call waits for the disk before it gives its place to a newer one.
	stalledLookupAfter = MaxWait / 2
	// lookupTrip is how long one read for a batch of calls should take, with its wait in the node's queue.
	lookupTrip = MaxWait / 4
	// forwardAgainAfter is how soon calls are passed to the same owner again, in case they were lost.
	forwardAgainAfter = replica.ForwardAgainAfter
	// maxQueueDelay is the wait in a token's queue beyond which it takes no more reads, nor writes that have no owner.
	maxQueueDelay = 300 * time.Millisecond
	// arrivalSpread is the most by which a call's wait for the clocks grows when a later one joins its slab.
	arrivalSpread = time.Millisecond
	// retryHint is what an undecided answer advises.
	retryHint = 50 * time.Millisecond
	// stoppedRetryHint takes its place for a release or a payout whose account's shard has stopped. A
	// settlement has them by the thousand, and their retries would otherwise take the time of all the rest.
	stoppedRetryHint = MaxWait
)

// Funds.
const (
	// sweepEvery is how often an owner asks about an open transfer. A debit usually closes in a third of that.
	sweepEvery = forwardAgainAfter / 2
	// sweepAllAfter outlasts a bet's way through an overloaded shard.
	sweepAllAfter = 4 * sweepEvery
	// resolveAfter is how long a debit may stay open before its bet is resolved. A client has had time to retry by then.
	resolveAfter = 3 * time.Second
	// sweepsYieldFor is the longest that those resolves give way to retries. One may be held at another node
	// for that long, while the paths to a new owner settle. An overload may last, and must withhold no refund.
	sweepsYieldFor = MaxWait
	// parkFor is how long a request may wait for its account's open debits. It outlasts a failover of their markets.
	parkFor = MaxWait / 2
	// debitAheadFor is how long bets are still debited for a market that has no owner. It too outlasts a failover.
	debitAheadFor = MaxWait / 2
	// mayOverrun is how far past its deadline a call may wait for its turn to expire. Few debits take that long.
	mayOverrun = sweepEvery
)

// These do not compile if a relation that the code relies on is broken.
const (
	_ = uint(resolveAfter - MaxWait - mayOverrun)                             // No bet is swept while its first call still waits.
	_ = uint(time.Duration(ledger.LastOfDay)*time.Microsecond - resolveAfter) // Nor held back for its debit's day before it would be swept.
	_ = uint(MaxWait - 3*forwardAgainAfter)                                   // A call outlasts a few lost forwards.
)
