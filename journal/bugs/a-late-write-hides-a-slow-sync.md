# A write that joined a sync late made a slow disk look quick

**Mended.** Where both regions' disks took 1.3 s to sync, bets sometimes waited over 10 s after a power cut. Nothing was lost.

## How it showed
`TestSlowDisksTakeBetsIfNoQuickOneCan` passed with its own dice, and failed with 10 of 150 others. The first owner stepped down for a stalled disk, and up to three more elections followed.

## Cause
A node reported, as the time of its last sync, the wait of the newest write in it. That could be 51 ms of a sync of 1.3 s. The owner then believed that the others could do better.

## Fix
It times the sync from its oldest write, or from the end of the sync before if that is later. None of the 150 fails.
Our first guess was that a write behind another looked twice as slow as a peer's. A wider margin for that changed nothing.

## Test
`TestAWriteThatJoinsASyncLateDoesNotMakeItLookQuick`.

## Cost
The simulator now notices a slow disk half a second sooner. In `2+2+1/bursty-disk@north-1/restarted@north-2` the shard therefore reaches north-2 just before that restarts, and forgets why it had come.
The cell misses its limit on moves in 21 of 24 seeds, where it missed in 1. Its waits are much the same.
