# A change that outlasted a recovery mixed two registries

**Mended.** Nodes had different members or tokens under the same stamp, so gossip never put them right. A node could stay cut off from a shard's owner.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator's ruin plot. A node had read the registry for a change, whose write then waited through a recovery that gave up the end of what it had read.

## Cause

It went on reading from its old position, and added the new log's changes to those of the old.

## Fix

It first reads its last change again, as a confirmation already did, and starts afresh if that is gone. So it does too after a write that is the first of an era.

## Test

`TestAChangeThatOutlastsARecoveryMixesNoLogs`. The referee now requires that a stamp names one registry.

## Cost

One more record is read after a lost race. At first the write [still succeeded](a-removal-outlasts-a-recovery.md) if the new log was just as long as the old.
