// Package h2 serves HTTP/2 (RFC 9113) on connections that are handed to it. x/net's Framer and hpack parse
// every byte, but for a head that they have parsed before. This package keeps the state: streams, flow control, time limits and shutdown.
//
// It exists because net/http spends a goroutine, several hand-offs and two or three writes on each request.
// Here a connection has one reader and one writer, and a small request may be a Call, which needs no other
// goroutine. Every other request goes to an http.Handler. All that is ready leaves in one write.
// journal/cost-of-a-call.md has the figures.
//
// It promises that a request reaches its user only if x/net's server would have passed it on, and a fuzz
// test holds it to that. It has no push and no priorities, and it drops a request's trailers.
//
// No client can make it hold more than this, apart from the requests that its user has accepted:
//
//	bodies not yet read     Limits.Window, and as much for each stream that has a Payer; then the client must wait
//	a block of headers      Limits.HeaderBytes; then a 431. At twice that, the connection may end
//	frames not yet written  twice maxBacklog, and the last headers of open streams; then nothing more is read
//
// A stream that is refused or reset is forgotten at once, whether or not the client reads. Behind a proxy, each
// stream may be another caller's. So nothing that a request says, within the bounds above, ends any stream but its own.
//
//	server.go   the limits, and shutdown
//	conn.go     a connection's life, and its reader
//	receive.go  what each frame does
//	block.go    a block of headers, and repeats.go for those that were seen before
//	closed.go   frames for streams that are not open
//	head.go     which requests are well formed
//	stream.go   a stream's state, and flow control of what arrives
//	call.go     requests without a goroutine
//	handler.go  requests with one, and response.go for their answers
//	send.go     the writer, and flow control of what leaves
//	review.go   time limits
package h2
