# A log that had parted was deleted

**Mended.** Two later repairs deleted a log that had been set aside after a `recover`, which may be the last trace of bets that were given up.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

docs/operating.md says that such a log is kept, however full the disk. It was gone from a disk that was nearly empty.

## Cause

`Reclaim` spared its segments, but the pruning of old folders in `set-aside/` counted it as one more repair.

## Fix

Pruning skips any folder that holds a `shard-log/`, or of which it cannot tell.

## Test

`TestALogThatHadPartedOutlastsLaterRepairs`. `TestSetAsideEmptiesTheDiskAndKeepsEveryLog` used to ask for the bug: that only the last two of four be kept.

## Cost

Each such log takes its room until an operator deletes it.
