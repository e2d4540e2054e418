# A recovery went on without a log that it had counted

**Mended.** `recover --accept-loss` could give up every bet of a shard, just after it had said that they would be kept. No release had reseating.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator, with random faults during a [reseating](the-longest-log-is-no-voters.md). Only north-2 had the log, and it was no voter. The command said that 23 entries remained.
North-2 was then cut off, or died, or its disk filled. A second later the empty voters elected an owner. They did so too if that befell a bystander, with north-2 in plain sight.

## Cause

The voters held back for a later log [only while the whole cluster answered](the-voters-outrun-a-reseating.md), since no reseating can be held otherwise. So any one fault let them go ahead, though nobody had given that node up.

## Fix

No recovery that accepts loss begins while a node that the command counted on is silent (`outlook.countedOn`). That is any which the candidate heard as it got the permission,
and any that was not named and has been [heard in the last minute](recover-counts-a-node-that-is-cut-off.md). One that answers and cannot vote counts as if it could, so a later log is not passed over.

That only makes a candidate wait. It was [not enough](a-recovery-keeps-less-than-it-said.md) for a node that comes back empty, or is named and fails before the permission arrives.

## Test

`TestARecoveryWaitsForANodeThatFailsOnceItHasBeenCounted` and `TestARecoveryWaitsForANamedNodeWhoseLogItHasCounted`.

## Cost

If any node fails while the command runs, shards may stay stopped until it is back, or the command is run again and names it. While a node that is no voter has the best log, every node that runs needs room on its disk. `status` and `recover` name one that has none.
