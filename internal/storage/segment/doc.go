// Package segment keeps a node's log in append-only files that all of its
// shards share, so that one write and one sync serve them all.
//
// A segment is laid out as follows. Everything but the table is a frame.
//
//	head     the mark, each replica's outline, and the older segments still needed
//	frames   one for each append, holding records: entries, states and new bases
//	summary  which run of entries each shard has here, and the table's checksum
//	table    for each run, four bytes an entry: the offset of its record
//
// The last two are the seal, written in the background once the next segment
// has begun. A seal says nothing new, and one that is missing is made again.
//
// # Invariants
//
//   - An append is one frame with one checksum, and is synced before the next is
//     written. So a crash can tear only the last frame, and a bad frame that has
//     a good one after it is damage.
//   - Only the process that began a segment appends to it, and its checksums are
//     seeded at random. So no frame is ever written over the remains of a torn
//     one, and no block from another file or another run can pass for a frame.
//   - The newest head alone says which files make up the log. A segment is
//     removed only after a head that leaves it out has been synced.
//   - A segment is sealed only after the next head has been synced. So a newest
//     segment that has a seal has lost its successor.
//   - An entry's own checksum covers its shard, index and epoch. So a read checks
//     the table and the outline along with the data, and needs no whole frame.
//
// # Damage
//
// Every frame and seal is read back at once after Open, and again and again after
// that (scrub.go). A read that fails with EIO counts as damage. There are three cures,
// of which the first that can be applied is the cheapest:
//
//	heal.go    while the log is open, bad entries are overwritten with copies from peers
//	mend.go    at Open, the replicas that have bad entries go back to before them
//	repair.go  at Open, every replica goes back to before the first bad frame
//
// # Costs
//
// An entry takes 12 bytes beyond its data, and an append 16. Reading one old
// entry takes two small reads, with no cache but the kernel's. Memory holds the
// offsets of unsealed segments, and 56 bytes for each shard in each other one.
// Opening reads the newest segment, and the summary of each of the others.
package segment
