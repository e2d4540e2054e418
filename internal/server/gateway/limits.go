package gateway

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// A request over one of these bounds is invalid, since sending it again cannot help.
const (
	maxBatch       = 10_000   // Items in a stream's message, or markets in a CreateMarkets.
	maxBatchBytes  = 4 << 20  // One such message.
	maxSingleBytes = 64 << 10 // Any other request.
)

// limits bound what clients can hold of a node at once. Items on streams are
// counted by their weight.
type limits struct {
	// Calls that the backend has yet to answer. More are refused as undecided. The
	// node's bound holds four seconds of the peak, which outlasts a takeover, and
	// no one stream can take all of it.
	nodeCalls, streamCalls int64
	// Open connections. More are closed at once.
	connections int64
	// Open streams of reflection, which needs no token. More are refused.
	reflections int64
	// Open streams. More are refused.
	streams int64
	// Answers that wait for a stream's client to read. At this many, the stream's
	// requests are left unread too: even a refusal needs room for its answer.
	unread int64
	// How long a stream's client may take over one message before it is cut off.
	stall time.Duration
	// How long a client may take over its handshake, and over a request's head.
	head time.Duration
	// How long it may take over the whole of a single call's request, and over
	// that and the reading of its answer.
	request, call time.Duration
}

var defaultLimits = limits{
	nodeCalls:   1 << 18,
	streamCalls: 1 << 17,
	connections: maxConnections(),
	reflections: 256,
	streams:     4096,
	unread:      8192,
	stall:       10 * time.Second,
	head:        10 * time.Second,
	request:     30 * time.Second,
	call:        2 * time.Minute,
}

// weightOf measures a valid request by the records that its answer may hold, so
// that a bound on weight is a bound on bytes. A bet weighs one.
func weightOf(r *ledger.Request) int64 { return 1 + int64(r.Limit) }

// withHeadroom raises a bound on calls by a quarter for the requests that end
// doubt or stop bets. Those matter most just when bets have filled the node. It
// lowers it by as much for reads, so that readers cannot keep bets out.
func withHeadroom(bound int64, op ledger.Op) int64 {
	switch op {
	case ledger.Resolve, ledger.SetStatus:
		return bound + bound/4
	case ledger.Read:
		return bound - bound/4
	}
	return bound
}

// admission counts what clients hold of the node now.
type admission struct {
	calls, streams, connections, reflections, feeds, backups, doubts, unrecorded quota
}

// quota counts things in use, up to a bound.
type quota struct{ used atomic.Int64 }

// take claims n if they all fit. Two takers at the bound may both be refused,
// which costs a retry, and is cheaper than a loop of compare and swap.
func (q *quota) take(n, bound int64) bool {
	if q.used.Add(n) > bound {
		q.used.Add(-n)
		return false
	}
	return true
}

func (q *quota) release(n int64) { q.used.Add(-n) }
