# A recovery that gave up marks let a reopen undo the emergency stop

**Mended.** A `market reopen --all` that ran through a `recover --accept-loss` could open markets after a later `suspend --all` had succeeded, even on shards that had lost nothing.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed
In tests of the SDK, in two ways.

- The recovery gave up the stop's [mark](running-reopen-undoes-suspend-all.md) in North, and kept the reopen's. The reopen woke, found no stop, and opened South's markets.
- It gave up the reopen's marks while the stop waited, and while the reopen's changes were held up. The stop found the marks quiet and renewed nothing, and the changes then opened every market.

## Cause
Both commands took a mark that was not there for one that had never been written. [The fix before](a-reopen-loses-its-mark.md) covered only a reopen that looks for its own.

## Fix
A read names its epoch, and a restore or a recovery that accepts loss begins an era that shows that. A reopen stops if there has been one since its mark.
After one, a market's marks are not quiet until a stop has marked its end there. So that an empty market can tell too, its owner answers a read of marks even if there are none.
An earlier release's owner says "not found", which a stop takes for quiet in either of its two reads. An end must also [name the mark that it follows](an-end-follows-another-mark.md).

## Test
`TestAReopenEndsNoSuspensionOfAStopWhoseMarkWasGivenUp`, `TestAStopOutlastsAReopenWhoseMarksWereGivenUp`, `TestAReopenOutlastsARecoveryThatLosesNothing`,
`TestALossCostsOnlyTheNextStopASecondSweep`, `TestAStopSucceedsWhicheverOwnersCallTheMarksNotFound`, and `TestAMarketForMarksIsReadEvenIfItHasNone`.

## Cost
The first `suspend --all` after a restore or a loss renews every suspension a second time. A `reopen --all` that was running must be run again, even if no mark was lost.
