// Package index keeps the ledger indexes of a node's shards on disk.
//
// It is made for keys that are added once, never changed or removed, and nearly
// always absent when looked up. A shard's new links collect in a table in memory.
// Each checkpoint turns the table into a run: an immutable file, sorted by hash,
// that covers a range of the log. A run's Bloom filter stays in memory, so a new
// bet costs about one cache line for each run, and no I/O. Four runs of one tier
// are merged into one of the next, which keeps their number logarithmic.
//
// A link takes 16 bytes of disk, and its filter 2 of both disk and memory.
//
// # Promises
//
// A lookup returns every link under its hash, or an error: each byte read from
// disk is checksummed. Sorting, writing and merging happen in the background. The
// ledger waits for them only if they have fallen behind by maxWork.
//
// # Damage
//
// Scrub reads every run back, over and over. A damaged run is rebuilt from the log
// while it is in use (rebuild.go). Meanwhile only the lookups that need one of its
// bad pages fail, with ledger.ErrMending.
//
// # After a crash
//
// There is no manifest and no write-ahead log. A run is synced before it gets its
// name, and its name is the range of entries that it covers. A shard's index is
// the chain of sound runs that starts at the log's beginning, and everything else
// is deleted. So losing or damaging any set of files leaves an earlier
// checkpoint, and the shard replays its log from there.
//
// An index trusts nothing about where its files came from. Each run carries a
// fingerprint of the log at its last entry, and is sound only beside a log that
// has the same. So a directory that was copied while in use, or put together from
// the parts of several, also leaves an earlier checkpoint.
//
// # Assumptions
//
// An entry is synced before it is applied, and is never replaced afterwards.
package index
