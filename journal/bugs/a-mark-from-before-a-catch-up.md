# A peer that missed a catch-up calls a sound disk old

**Open.** A disk that lacks nothing is reported as old. If another site's disk is bad before it is vouched for, shards wait for a `recover` that loses nothing.

## How it showed

Only the witness saw how far south-1's disk had come. It was out of touch while that disk was rolled back, caught up and restarted, and then told it of the higher mark.

## Cause

Nobody noticed the rollback, so the disk kept its incarnation. A mark counts a disk's own writes, and a catch-up may take fewer of those than were lost.

## Fix

A disk now remembers the boots in which it lacked nothing. Once it has caught up again, it ignores marks from those. That mends the case above, in which the copy was of a running node.

A copy from before a restart knows nothing of the boot that followed, so it still believes that mark. A new incarnation after every boot that had to catch up would end it, but a copy from before would then be noticed only by peers that remember that many incarnations.

Nor can the mark simply leap once a boot has caught up. A fixed step does not help, since the boots that were rolled back took the same steps. A leap to the wall clock would,
but a peer could then no longer tell a disk [from before a move](old-disk-from-before-a-move.md) that it is only old, and that would call an operator in too. Neither was built.

## Test

`TestAPeerThatMissedACatchUpLeavesASoundDiskAlone` passes. `TestAPeerThatMissedARestartAndACatchUpLeavesASoundDiskAlone` is expected to fail.

## Cost

No bet is lost. It errs towards asking an operator.
