# A node looked well while it could no longer write

**Mended.** After a repair had found no room for a new segment, the node stopped at its next write, which could be the vote of an election long afterwards.

## How it showed
In a seed of the simulator. The disk had had room again for 4 s when the node stopped, in the middle of a recovery.

## Cause
A failure to begin a segment is final, since the manifest may have reached the disk. The node was told at once if the log's own roll failed, but not if a repair had asked for the roll.

## Fix
`switchTail` records its failure for `RollFailure`, whoever called it. So the node restarts at once.

## Test
`TestNothingIsAppendedAfterANewHeadFails`.

## Cost
None.
