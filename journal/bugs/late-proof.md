# A late frame made a sound disk old

**Mended.** With every node up, shards waited for an operator, and the `recover` that `status` gave had no effect.
The fix below [lost evidence, and has been replaced](a-mark-is-thrown-away.md).

## How it showed

Seed 5030830, and seed 3729 before it. A disk was rolled back, and caught up. A frame from before the rollback arrived several boots later, and the disk was told that it was old. Beside one that really was bad, too few were left.

## Cause

A peer took a mark from a frame of any boot. Boots have no order.

## Fix

It takes marks only from the boot that has confirmed the newest of its own frames. That orders boots with no clock.

## Test

The script `a-late-proof-leaves-a-sound-disk-alone`, and `TestAPeerIsToldTheFurthestThatItsDiskWasSeenToCome`.

## Cost

A rollback whose only proof comes late, or from a boot that never heard the peer, goes unnoticed. Every boot is suspect, so only `recover` rests on noticing, and it says so.
A peer that alone saw the higher mark, and was out of touch for the whole of the boot that caught up, could still tell a later boot that it was old: see [a-mark-from-before-a-catch-up](a-mark-from-before-a-catch-up.md).
