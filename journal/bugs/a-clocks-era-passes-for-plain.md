# One of an earlier release's recoveries in 1,024 passed for none

**Mended.** A node that such a recovery had given up would stop as it returned, and wait for an operator, where it should set its log aside and catch up.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in a test of the rule, for the eras 1,790,976 and 1,792,000.

## Cause

That release took a recovery's epoch from the wall clock. Every 1,024th era was later [kept for logs that were never recovered](recoveries-share-an-epoch.md), among those too.
So for 1,000 s in every twelve days, a recovery went to an era that denied it.

## Fix

No era that a clock gives between 2003 and 2036 is plain. A log that needs the next plain era skips to the end of those.

## Test

`TestEveryEraOfAnEarlierReleasesRecoveryExplainsALoss`.

## Cost

A recovery by that release with a clock beyond 2036 is still misread, one time in 1,024. A build between the two may have put a log that was never recovered in one of
those eras, after it heard of such a recovery. That log now passes for a recovered one, as any did in that release.
If it is a second ledger, a node that its owner contradicts sets its log aside, where it would have stopped. That is [still open](a-plain-era-passes-for-a-clocks.md).
