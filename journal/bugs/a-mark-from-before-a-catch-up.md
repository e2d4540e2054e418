# A peer that missed a catch-up calls a sound disk old

**Mended.** A disk that lacked nothing was reported as old. If another site's disk went bad before it was vouched for, shards waited for a `recover` that lost nothing.

## How it showed

Only the witness saw how far south-1's disk had come. It was out of touch while that disk was rolled back, caught up and restarted, and then told it of the higher mark.

## Cause

Nobody noticed the rollback, so the disk kept its incarnation. A mark counts a disk's own writes, and a catch-up may take fewer of those than were lost.

## Fix

A disk remembers the last boot in which it lacked nothing, and ignores marks from any earlier one. [Boots have an order](../an-order-of-boots.md), so that covers those that it never knew.

The first fix kept a list of the disk's own boots, which missed a copy from before a restart. A new incarnation after every boot that had to catch up would end it, but a copy from before would then be noticed only by peers that remember that many incarnations.

Nor can the mark simply leap once a boot has caught up. A fixed step does not help, since the boots that were rolled back took the same steps. A leap to the wall clock would,
but a peer could then no longer tell a disk [from before a move](old-disk-from-before-a-move.md) that it is only old, and that would call an operator in too. Neither was built.

## Test

`TestAPeerThatMissedACatchUpLeavesASoundDiskAlone` and `TestAPeerThatMissedARestartAndACatchUpLeavesASoundDiskAlone`.

## Cost

None. A mark from a boot of `2920495c` has no order, and is still believed.
