# A local read stated a later epoch than that of its contents

**Mended.** It could say that a market was open in an epoch that had begun with it suspended.

## How it showed
An independent test of the core slowed one node's reads by 1.5 s, suspended a market, and killed its owner.

## Cause
A page's head was taken before the disk was read, and its epoch afterwards. Only owner reads were guarded against a change in between.

## Fix
A local read begins again if the epoch has changed meanwhile. Markets and statements share that code, and every other read is answered in the turn in which it begins.

## Test
`TestALocalReadThatWaitsForTheDiskBeginsAgainInANewEpoch`.

## Cost
Eight bytes for each queued call, and a second read around a failover.
