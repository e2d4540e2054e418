// Package ledger holds the markets of one shard: their rules, their records
// and their money.
//
// The shard's log is the ledger. Its owner decides requests in a [Draft], which
// turns them into batches of records. Every replica, the owner included, then
// applies the released batches to its [Ledger], and decides nothing.
//
// # Promises
//
// A key has at most one record. Each market's records have positions from 1,
// with no gaps, and its escrow is the sum of its accepted liabilities. No sum
// overflows. The records depend only on the requests, their order and their
// times: not on how they were batched, nor on restarts.
//
// # Assumptions
//
// Requests have passed [Request.Validate]. A Ledger and its Draft are used by
// one goroutine. The package does no I/O of its own, reads no clock and draws
// no random number: storage is reached through [Batches] and [Index].
//
// # After a crash
//
// The log holds the only copy of a record. The index says where to look, and
// keeps the markets as of some earlier entry. [Load] resumes from there, and
// the caller applies the rest of the log again. An empty index is always right.
package ledger
