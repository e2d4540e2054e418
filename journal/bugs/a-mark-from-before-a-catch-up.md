# A peer that missed a catch-up calls a sound disk old

**Open.** A disk that lacks nothing is reported as old. If another site's disk is bad before it is vouched for, shards wait for a `recover` that loses nothing.

## How it showed

Only the witness saw how far south-1's disk had come. It was out of touch while that disk was rolled back, caught up and restarted, and then told it of the higher mark.

## Cause

Nobody noticed the rollback, so the disk kept its incarnation. A mark counts a disk's own writes, and a catch-up may take fewer of those than were lost.

## Fix

None yet. A new incarnation after every boot that had to catch up would end it, but a copy from before would then be noticed only by peers that remember that many incarnations.

## Test

`TestAPeerThatMissedACatchUpLeavesASoundDiskAlone`, which is expected to fail.

## Cost

No bet is lost. It errs towards asking an operator.
