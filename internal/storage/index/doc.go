// Package index keeps the ledger indexes of a node's shards on disk.
//
// It is a log-structured merge tree for keys that are added once and never changed.
// A shard's new links collect in a table in memory. Each checkpoint writes the table
// as a run: an immutable file that covers a range of the log. Four runs of one tier
// are merged into one of the next, which keeps their number logarithmic.
//
// A run holds two B-trees. One has the links, sorted by market and then by key. The
// other has the rows of the markets that were closed or never created. The ledger
// keeps a filter of each live market's keys, so a new bet does not come here at all.
//
// The runs of entries that have left the disk are thinned: see thin.go.
//
// # Promises
//
// A lookup returns every link that is kept under its tag, or an error: each byte read from disk
// is checksummed. No method that the ledger's goroutine calls touches the disk or
// waits for a task.
//
// Memory does not grow with history. A run keeps only its footer in memory, the
// trees' inner pages share one bounded cache, and runs are written and merged a
// chunk at a time. So are their states, but for the resident markets.
//
// All files go through a files.FS, and all background work through a
// background.Runner. With the same Options, the same calls write the same bytes.
//
// # Damage
//
// Scrub reads every run back, over and over. A damaged run is rebuilt from the log
// while it is in use (rebuild.go). Meanwhile only the jobs that need one of its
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
// Each run carries a fingerprint of the log at its last entry, and is used only
// beside a log that has the same. So a directory that was copied while in use, or
// put together from the parts of several, also leaves an earlier checkpoint. If
// that entry has rotted, the run is checked against its epoch, its anchor and an earlier entry (source.go).
//
// # Assumptions
//
// An entry is synced before it is applied, and is never replaced afterwards.
package index
