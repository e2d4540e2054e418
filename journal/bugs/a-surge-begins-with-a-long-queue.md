# A surge begins with a long queue

**Open.** In the first second of a large surge, bets that were taken wait over 400 ms. Nothing is lost.

## How it showed
In [four runs](../the-start-of-a-surge.md) of `drill overload --times 10`, the median bet of the surge's first second waited 259 to 432 ms, and p99.9 was 0.8 to 1 s. Later seconds had medians of 183 to 269 ms.
In `drill token-surge`, 97% of the other token's bets were in time, against a goal of 99%.

## Cause
A node lends 8,192 spare [credits](../credits.md) without proof, so that a burst which it can carry is not refused. It cannot tell that from a surge until answers are late.
Every node lends them at once, and much of it is for one hot market. If its owner decides 160,000 bets a second for eight nodes, their credits are half a second of its work.

## Fix
In part. [Tokens take turns at the owner](../places-and-turns.md), so one that needs under a quarter of it no longer waits behind the flood.

For the surging token itself, no word from the owner can help. In the test, all 9,216 credits are lent within 46 ms, before the first answer is back, and they alone are 460 ms of work.
Until then the node has seen less than it does of a rise to 250,000 bets a second, which it must take. Only lending less would do, and [each way that we tried](../places-and-turns.md#the-start-of-a-surge) refused some of that rise.
The owner could refuse what would be late, but [that overran it](a-burst-overruns-its-owner.md).

## Test
`TestNoWriteThatIsTakenAtTheStartOfASurgeIsLate` is expected to fail. It plays one of those eight nodes in simulated time, and a write waits 525 ms.
`TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode` is expected to fail too. Its queue is in order of arrival, as at a disk. Where tokens take turns, as at an owner, the same load passes.
So is `TestAStandingQueueTakesOnlySuspensions`, which wants a write refused behind a queue of 300 ms. The owner refuses it only at 1.5 s.

## Cost
None.
