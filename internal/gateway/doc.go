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
package gateway
