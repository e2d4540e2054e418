// Package copies decides how much of a ledger some copies can supply between them. Restore, verify, salvage and mend all ask it.
//
// A Source is a region's store, a backup, or the volumes that a rebuilding replica has copied. It has Files, each of which holds a
// range of one shard's hash chain, and Claims, which say how far a log went at some time. Files are joined wherever one holds the entry
// after which another begins, so the order of the sources, and the places at which their files end, make no difference.
// Claims never limit what is kept. They name the generation, date the log, and show that files are missing.
//
// # Promises
//
// What is kept of a shard is one unbroken chain, of the newest generation.
//
// Nothing else is passed over in silence. Whatever cannot be listed, lies beyond a gap, is claimed and not found, or is on another
// branch, is a Doubt. The only exception is a branch that a salvage gave up, since an operator has agreed to that already.
// That does not hold for a generation whose claims are newer than those of its successors.
//
//	source.go     what a source provides
//	volume.go     files in the format of volumes
//	set.go        the choice of a generation, and the reading of all shards
//	inventory.go  one shard's files, and the branches that they form
//	log.go        the choice of a branch, and the doubts about the rest
//	succession.go where one generation gave way to the next, and whether it did
//	doubt.go      the refusal that names them
//	salvage.go    the joining of all that to the disks
package copies
