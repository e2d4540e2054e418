// Package shelf keeps a node's volumes. It moves each replica's old entries out of the log's segments, which all
// shards share, into compressed files of that shard alone. It reads a log wherever its entries are.
//
//	north-0/0000000000000-0000000020310.stub    a volume that has been left to the region's store
//	north-0/0000000020310-0000000041877.volume  from one boundary to the next
//	north-0/0000000041877-0000000043020.piece   since the last boundary
//
// A segment can be freed only once every shard's entries have left it, and a quiet shard may not reach a boundary
// for months. So entries go into pieces as their segments grow old, and at a boundary the pieces become one volume.
// Pieces are this node's own affair. Volumes are the same on every replica.
//
// To follow an entry, read plan.go, task.go and then read.go. For damage, see scrub.go and heal.go. For stores, evict.go and stub.go.
//
// # Invariants
//
//   - The log alone says through which entry a replica is packed. Anything that a file holds beyond that is never read.
//   - A file gets its name only once it is synced, and has been read back from the disk and proved against the hash chain.
//   - The files that it replaces are removed only once that name is durable.
//   - The log records it only after all of that, and gives up a segment only after that record.
//   - A read waits for a store only through View.WithStores, and a store's failure is never taken for damage.
//
// So a crash at any moment leaves each entry in a segment or in a proved file, and costs only work.
//
// # Damage
//
// A packed entry that cannot be read is a hole, as one in a segment is, even if its file is missing. It is never taken
// to be absent. Peers fill it, and the file is written again.
//
// # Costs
//
// One file is written at a time, a step at a time. Up to 128 stay open, for retries. Memory holds about 150 bytes
// for each file, a bounded cache of footers, and the keys of the volume that is being written.
package shelf
