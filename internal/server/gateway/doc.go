// Package gateway serves a node's API: gRPC and Connect JSON on one port, beside
// its health checks and metrics.
//
// It promises that the backend sees only valid requests, each from a token whose
// role allows it, that every request gets one answer unless its client leaves, and
// that no client can block the backend or make the node's memory grow without bound.
// A request that it refuses for lack of room is undecided, and is told when to come back.
//
// It assumes that the backend answers every call exactly once, within seconds. It
// decides nothing and keeps nothing, so a crash costs only the connections: their
// clients send again, and get the original records.
//
// A bet comes in by one of three ways, which share decode.go, encode.go and limits.go:
//
//	call.go     a call of its own, through Connect
//	stream.go   an item on a stream: outbox.go follows it, and batches.go has the messages
//	express.go  plain JSON over HTTP/1.1, past Connect: desk.go submits it, and
//	            giveback.go returns the connection to net/http
//
// Before any of them come listen.go, and then auth.go with its table in access.go.
package gateway
