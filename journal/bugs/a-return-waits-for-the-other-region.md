# `region return` waited for the other region

**Mended.** While South was down, `region return north` made its change, waited for 15 minutes, and failed.

## How it showed
A tester of the operator's tools found it with real nodes, in three runs of three.

## Cause
It waited for every shard to be at home, and South's could not be.

## Fix
It waits only for the shards of the region that returns.

## Test
`TestARegionReturnsWhileTheOtherIsDown`, and the tester's case.

## Cost
None.
