// Package backup copies a running cluster's logs into a folder, and from there
// onto the disks of a new cluster. It checks and restores stores, and several copies together, in the same way: see joined.go.
//
//	manifest.json  which parts make up the backup, their checksums, and how far they reach
//	000001.part    entries of the logs, in the format of volumes
//	backup.lock    held by the one process that adds to the folder
//
// # Promises
//
// A backup holds a prefix of every shard's log, entry for entry, and every record that was
// acknowledged before its CompleteBefore. Funded money moves between shards, so a restore takes only the
// largest closed [Cut], which has all of those records too. The entries carry their hash chain, whose ends
// are in the manifest's cursor. See bare.go for the folders of releases before the chain.
//
// A part is synced before the manifest names it, and never changes afterwards.
// The manifest is replaced whole. So a crash leaves the backup as it was at the last
// manifest, and at worst one file that the next run overwrites.
//
// Nothing is restored from a backup that fails any check, and a restore
// that is cut short leaves no disk with only part of its logs. While a restore runs, it keeps nodes and other restores out.
package backup
