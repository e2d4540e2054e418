// Package backup copies a running cluster's logs into a folder, and from there
// onto the first disks of a new cluster.
//
//	manifest.json  which parts make up the backup, their checksums, and how far they reach
//	000001.part    batches of records, each a length and a homeward.v1.LogBatch
//	backup.lock    held by the one process that adds to the folder
//
// # Promises
//
// A backup holds a prefix of every shard's log, and every record that was
// acknowledged before its CompleteBefore. Shards share nothing, so any such
// prefixes together are a consistent ledger.
//
// A part is synced before the manifest names it, and never changes afterwards.
// The manifest is replaced whole. So a crash leaves the backup as it was at the last
// manifest, and at worst one file that the next run overwrites.
//
// Nothing is restored from a backup that fails any check, and no disk of a restore
// that was cut short can be started. While a restore runs, it keeps nodes and other restores out.
package backup
