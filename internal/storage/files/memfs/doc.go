// Package memfs is a simulated file system, for tests and for the simulator. It
// implements files.FS in memory, and can fail in the ways that a real disk does.
// Given the same seed and the same calls, it does the same thing.
//
// # The model
//
// Every file and directory has two versions: the cached one, which reads see, and
// the durable one. Sync copies a file's dirty sectors and its length from the first
// to the second. SyncDir does the same for a directory's names. Neither implies the
// other, and syncing a directory does not make its own name durable.
//
// A power loss keeps the durable version and a random subset of the rest: any of
// the dirty sectors, in their latest form, and any of the unsynced changes to
// directories, in any combination. A sector is never torn. A rename is kept or lost
// as a whole, unless only one of its two directories had been synced.
//
// A failed sync behaves as on Linux. Some of the dirty sectors reach the disk, and
// all are marked clean. Reads still see them, and a second sync succeeds without
// writing them.
//
// # Crashes
//
// An FS is one process's view of a disk. A crash halts it for good, so that nothing
// left over from that process can touch the disk, and returns the next process's view:
//
//	disk.HaltAfter(3)       // Optional: stop in the middle of whatever runs next.
//	...
//	disk = disk.PowerCut()  // Or disk.Kill(), which keeps the cache.
//
// Clone, Durable and AfterPowerLoss make copies, and leave the original running.
// Copies share their data until it is written, so they cost little.
package memfs
