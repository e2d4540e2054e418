# `recover` gave up shards that it never listed

**Mended.** `recover --accept-loss` said that nothing would be lost, and then gave up an acknowledged bet.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

The command waited at its question, having listed no shard. One more node lost its disk meanwhile. The operator typed yes, and it exited 0.

## Cause

It plans afresh after the answer, in case a node has come back. The new plan was neither shown nor compared with the old.

## Fix

It refuses if the new plan names another node or shard, or risks more of a shard that was listed (`Recovery.RisksNoMoreThan`).

## Test

`TestConsentCoversOnlyTheRisksThatWereShown`, and `TestRecoverGivesUpNoShardThatItDidNotList` on real processes.

## Cost

The operator runs the command once more.
