// Package load sends traffic to a cluster, and writes what it sent and got back
// into a history.
//
// The load is open loop. A row is sent when it is due, however slow the answers
// are, and its latency runs from then. So a stall shows in full, even one in this
// process. A row is retried until its answer is final, or until 30 s after the
// last row was due. Every row that came due ends in one entry of the history, and
// each further final answer to it in an echo.
//
// Rows come from a [Trace], a [Workload], a [OneMarket] or a [BigDay]. They travel through the
// public SDK, so a load tests that too, or as a call each: see [Protocol]. The last two sources are
// too heavy for the SDK on one machine. They give it a tenth, and the rest to package lean.
package load
