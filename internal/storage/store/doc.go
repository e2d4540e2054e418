// Package store is a node's data directory, and the log in it.
//
//	homeward.id     whose directory this is, and its incarnation
//	homeward.mark   a mark that the log is known to have reached
//	homeward.lock   held by the one process that uses the directory
//	shard-log/      the recent entries, and the states, of all of the node's replicas
//	shard-volumes/  each replica's older entries, compressed
//	shard-index/    what the ledger derives from the log; it can be rebuilt
//	set-aside/      what the last two repairs gave up, and records that an owner replaced, for an operator to inspect
//
// Two numbers identify a disk's history. Its incarnation is random, and changes whenever
// the directory is found empty or is repaired as a whole. Its mark counts the log's syncs.
//
// The package uses no goroutine, clock or randomness but those in its Options.
//
// # Promises
//
// Writes take effect in the order of the calls, and share syncs across shards.
// After a crash each replica holds a prefix of its writes, including all that
// were reported as synced. A sync that fails is never tried again: the kernel
// may have dropped the pages, and a second sync would then lie.
//
// No read returns bytes other than those written, and the whole log is read back
// after every Open and regularly after that, so that damage does not wait for a
// read. Bad entries are healed while it runs, with copies from peers. If the node cannot
// wait for that, each replica with a bad entry that is not known to be committed goes back
// to a prefix of its writes, or failing that to its committed entries, and is marked as cut
// back. If the damage cannot be traced to particular entries, every replica goes back to a
// prefix, and the directory takes a new incarnation. To the protocol both look like a disk
// restored from an old copy, which it tolerates.
//
// # Assumptions
//
// A sync that succeeds is durable, and a rename is atomic. A crash may keep any
// subset of the blocks written since, but does not harm bytes that were synced.
//
// A directory that was put back whole from an earlier copy looks intact from the
// inside. Only peers, which remember its marks, can tell that it is old.
package store
