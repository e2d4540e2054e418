// Package store is a node's data directory, and the log in it.
//
//	homeward.id    whose directory this is, and its incarnation
//	homeward.mark  a mark that the log is known to have reached
//	homeward.lock  held by the one process that uses the directory
//	shard-log/     the entries and states of all of the node's replicas
//	shard-index/   what the ledger derives from the log; it can be rebuilt
//	set-aside/     what the last two repairs gave up, for an operator to inspect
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
// read. Bad entries are healed in place, with copies from peers. If the node cannot
// wait for that, they cost only their own replicas, which go back to a prefix of
// their writes and are marked as cut back. After damage that cannot be pinned down
// so, every replica goes back to a prefix, and the directory takes a new
// incarnation. Either is an old disk, which the protocol tolerates.
//
// # Assumptions
//
// A sync that succeeds is durable, and a rename is atomic. A crash may keep any
// subset of the blocks written since, but does not harm bytes that were synced.
//
// A directory that was put back whole from an earlier copy looks intact from the
// inside. Only peers, which remember its marks, can tell that it is old.
package store
