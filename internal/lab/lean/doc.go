// Package lean sends a load's requests without the SDK, for a fraction of the CPU that any library takes.
// It lets one machine offer a cluster the traffic of many, and leave most of its cores to the nodes.
//
// A [Sender] owns its sockets, and has no goroutine or timer for a request. It works in turns, about one each
// millisecond: it reads what has arrived, sends again what is overdue, and writes what has gathered. The wait
// for a turn counts as latency. On the wire it is an ordinary client, within the node's limits on streams and bytes.
//
// It stands for one of two kinds of client, and keeps that one's rules:
//
//   - A program that makes a call for each request, as docs/stock-clients.md advises. See calls.go.
//     Its calls can also go through net/http, to show what they cost with a stock library.
//   - The Go SDK, which sends batches on streams to each shard's entrance. See streams.go.
//
// Either tries the other region only after an error or 120 ms of silence, and keeps listening for the
// slower answer, so that an audit hears both.
package lean
