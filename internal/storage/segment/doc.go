// Package segment is a node's write-ahead log. All of the node's shards share its
// append-only files, called segments, so one write and one fsync serve them all.
//
// Appends go to the newest segment, the tail. When it is full the log rolls: it starts
// a new tail, and finalizes the old one by writing a footer. A segment's layout is:
//
//	manifest  the mark, each replica's metadata, and the older segments still needed
//	frames    one for each append, holding records: entries, states and new bases
//	footer    a summary: which range of entries each shard has here, and a checksum of
//	          a table: for each of those entries, the 4-byte offset of its record
//	spare     the footer again, from the next block on
//
// A frame is a checksummed block of bytes. The manifest and the summary are frames too.
// The mark counts the appends since the log was created. The footer is only an index
// into the frames, so a missing one is rebuilt from them, or else from a spare (spare.go).
//
// Old entries move to volumes, and a segment is removed once none of its entries is needed (packed.go).
//
// To follow a write, read log.go, tail.go and roll.go. For a read, see read.go. For
// recovery after a crash, see open.go and replay.go.
//
// # Invariants
//
//   - An append is one frame with one checksum, and is synced before the next is
//     written. So a crash can tear only the last frame. A bad frame with a good one
//     after it is damage.
//   - Only the process that created a segment appends to it, and its checksums have a
//     random salt. So no frame is written over the remains of a torn one, and a stale
//     block from another file cannot pass for a frame.
//   - The newest manifest alone says which files make up the log. A segment is removed
//     only after a manifest that leaves it out has been synced.
//   - A segment is finalized only after the next manifest has been synced. So if the newest
//     segment on the disk has a footer, a later segment has been lost.
//   - Each entry has its own checksum, which also covers its shard, index and epoch. So
//     a read can verify one entry, and the offset that led to it, without its frame.
//
// # Damage
//
// The scrubber reads back every frame and footer after Open, and then continually
// (scrub.go). A read that the disk fails counts as damage. There are three remedies,
// from the cheapest to the dearest:
//
//	heal.go     while the log is open, bad entries are overwritten with copies from peers
//	cutback.go  at Open, each replica with a bad entry that cannot wait is truncated to before it
//	repair.go   at Open, the whole log is truncated to before the first bad frame
//
// # Costs
//
// An entry takes 16 bytes beyond its data, and an append 16. Reading one old
// entry takes two small reads, with no cache but the kernel's. Memory holds the
// offsets of unfinalized segments, and 56 bytes for each shard in each other one.
// Opening reads the newest segment, and the summary of each of the others.
package segment
