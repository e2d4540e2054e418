package gateway

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/descriptors"
)

// A request over one of these limits is invalid, since sending it again cannot help.
const (
	maxBatchBytes      = 4 << 20   // One such message, before and after decompression.
	maxCursorsBytes    = 256 << 10 // A request for the feed or the log, with a cursor and an end that each have a place in every shard.
	maxSingleBytes     = 64 << 10  // Any other request to the API.
	maxReflectionBytes = 2 << 10   // A request for reflection, which its answer repeats, or for health.
	maxHeaderBytes     = 32 << 10  // A request's line and headers.
)

// What HTTP/2 may buffer for one connection before a handler reads it.
const (
	receiveWindowBytes = 1 << 20
	maxFrameBytes      = 16 << 10
)

// What each thing that a client can hold is charged against its budget, in bytes.
// These are estimates of resident memory: see journal/hostile-clients.md.
const (
	waitingCost    = 6 << 10  // A connection in the lobby: a small stack, and no buffers.
	connectionCost = 24 << 10 // A goroutine and its buffers.
	tlsCost        = 16 << 10 // More for TLS: its keys, and the buffers for its records.
	http2Cost      = 64 << 10 // More for HTTP/2: two goroutines, a frame, and the header tables.
	requestCost    = 8 << 10  // The request, its context, and a deeper stack.
	handlerCost    = 16 << 10 // More for HTTP/2, where each request has a goroutine and a buffer.
	directCost     = 4 << 10  // In place of both for a direct call, with its body.
	headerCost     = 128      // A header field's entry in the map, on top of its text.
	streamCost     = 48 << 10 // More for a stream: its receiver, and the watch on its token.
	// A paused stream holds a decoded batch. What arrives meanwhile is charged as it comes: see bodyPayer.
	pausedCost = 2 << 20
	// A feed holds what one round fetched from each node, and a page.
	feedCost    = 8 << 20
	itemCost    = 320     // One decoded item of a batch, on top of its text.
	refusalCost = 1 << 10 // One item's error, until it has been sent.

	// These multiply a size on the wire.
	messageFactor = 8  // Our buffer, Connect's copy, the decoded strings, and their garbage.
	answerFactor  = 2  // A buffer's size is rounded up to a power of two.
	headerFactor  = 24 // In HTTP/1.1, five bytes can make an entry in the map.
)

// limits bound what clients can hold of a node, and for how long. Tests change them.
type limits struct {
	// Bytes for all tokens together, and for all callers without a token.
	memory, anonymousMemory int64
	// More bytes, for the connections that tokens own, and for those in the lobby.
	socketMemory, lobbyMemory int64
	// unexplainedMemory is the margin by which clients' real memory may pass their charges: see guard.
	unexplainedMemory int64
	// recordCost is what a call is charged for each record that its answer may hold,
	// from when it is submitted until that answer has been sent.
	recordCost int64
	// Open connections, feeds and backups. Tokens share them as they share memory.
	connections, feeds, backups int64
	// A stream is paused while this many records wait for its client to read them.
	unread int64
	// A token's requests give way after this many.
	quota int
	// TLS handshakes that wait for the callers at one address, and how long each counts as one.
	// It may still finish afterwards. So callers that stall cannot stop the others there.
	handshakes   int
	finishWithin time.Duration

	// How long a client may take over a handshake, and over a request's headers.
	headerTimeout time.Duration
	// How long it may take to send one message, once it has begun.
	receiveTimeout time.Duration
	// How long it may take to read one message.
	sendTimeout time.Duration
	// The same for the feed. Its next page waits until the reader has worked through much of what
	// its library has buffered, which may be dozens of pages.
	pageTimeout time.Duration
	// How long any request may last, except a stream of the API.
	callTimeout time.Duration
	// How long a connection may go without a request.
	idleTimeout time.Duration
	// A bet that takes longer than this leaves a trace in the log.
	slowBet time.Duration
}

var defaultLimits = limits{
	memory:            768 << 20,
	anonymousMemory:   128 << 20,
	socketMemory:      2 << 30,
	lobbyMemory:       128 << 20,
	unexplainedMemory: 64 << 20,
	recordCost:        1 << 10,
	connections:       int64(min(descriptors.Limit()/4*3, 1<<16)),
	feeds:             64,
	backups:           16,
	quota:             defaultQuota(),
	handshakes:        512, // They take a fifth of the anonymous pool. At 50 ms each, that is 10,000 a second.
	finishWithin:      500 * time.Millisecond,
	unread:            8192,
	headerTimeout:     10 * time.Second,
	receiveTimeout:    10 * time.Second,
	sendTimeout:       10 * time.Second,
	pageTimeout:       3 * time.Minute,
	callTimeout:       2 * time.Minute,
	idleTimeout:       5 * time.Minute,
	slowBet:           250 * time.Millisecond,
}
