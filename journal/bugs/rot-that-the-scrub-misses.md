# Rot that the scrub missed

**Mended.** A node counted as a sound copy while its disk was not, and the damage came out at the next power cut.

## How it showed

In four ways, after each of which an operator might have let another site's disk go:

- A bit rotted on the disk under a page that the kernel held. On a machine with more memory than log, that page is never evicted.
- A segment was healed in place, its sync failed, and the process restarted. The copies were only in the cache.
- A bit rotted in `homeward.mark`, which a busy node overwrites in the cache 20 times a second.
- A segment whose entries had all been trimmed went missing. The scrub ignored that, but the next boot repaired the whole disk for it.

## Cause

The scrub checked what the kernel had, and not what the next boot would find.

## Fix

The scrub of the log and of the small files reads with `O_DIRECT` (`FS.OpenUncached`). The healer still reads through the cache, so a good copy there mends the disk with no peer, and in place it writes every block in which the disk differs.
The mark file is synced before it is read. A bad segment that holds nothing is left out of a new manifest.

Dropping the pages before each pass would have taken them from lookups too. A marker file for each healing in place would have covered one way of the four.

At first a node never counted as a copy on a file system that takes `O_DIRECT` and then fails every read, as one that passes a folder through FUSE did. A probe of the first block was not enough, since that block may be in the cache. Now any read that is refused opens the file again without the flag (`TestOnlyAFileSystemThatRefusesDirectReadsIsReadThroughTheCache`).

The index is still scrubbed through the cache. It is no copy of anything, and a page that is found bad later is rebuilt then, from a log that has been read from the disk. Until then lookups get the sound page in the cache. A file system without `O_DIRECT` is read as before.

## Test

`TestRotUnderACachedPageIsMended`, `TestAHealingInPlaceWhoseSyncFailedIsDoneAgain` and `TestALostSegmentThatHeldNothingIsLeftOutOfTheManifest` in `internal/storage/segment`. `TestRotInTheMarkFileOfABusyNodeIsMended` and `TestRotUnderTheCachedSmallFilesIsMended` in `internal/storage/store`.

## Cost

The scrub's 16 MiB/s now always come from the disk, and no longer displace the cache. While it reads the newest segment, an append may wait for one read of 128 KiB. A busy node makes one more fsync every 2 s. None of this was timed.
