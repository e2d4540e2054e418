// Package generation names a cluster's history, and begins new ones.
//
// Within a generation, nothing that was committed is ever given up. So when that is the only way to go
// on, the cluster becomes another generation, by one Plan that is made in one place. Nodes of different
// generations exchange no entries, and neither gives up any of its own. A generation begins in one of four ways:
//
//	Founded   homeward found, on empty disks
//	Salvaged  homeward salvage, from the disks that remain
//	Restored  homeward restore, from a backup
//	Upgraded  the disks are from before there were generations
//
// Founding and salvage take the same steps, which Command runs and each node obeys:
//
//  1. Stop. The node takes no more part in any shard, and says what it holds. It obeys only the run that
//     stopped it last, in this boot. Until it has saved a plan, a restart or Release frees it.
//  2. If any node has applied a plan that another has only saved, the run finishes that one. Otherwise it
//     makes a plan from what the nodes and the Copies hold, and the operator agrees to it.
//  3. Save, on every node. From then on the node stays stopped, even after a restart.
//  4. Read and Extend, to copy what only a witness or a store has to a full replica.
//  5. Apply, on every node. It restarts, and its replicas enter the generation: see shard.Start.
//
// A run may die at any step, and another may start at any time. The nodes that they both reach still end in one
// generation. Runs that reach different nodes make different ones, and nothing can prevent that. Nor can a
// plan know of entries that no remaining disk has heard of, so it says only through what time it keeps each log.
//
// Mend uses the same means to give nodes, from a store or a backup, entries that have rotted on every disk.
//
// The package does no I/O, and has no goroutine or clock.
package generation
