# A surge begins with a long queue

**Open.** In the first second of a large surge, bets that were taken wait over 400 ms, and so do those of other tokens on the same shard. Nothing is lost.

## How it showed
In [four runs](../the-start-of-a-surge.md) of `drill overload --times 10`, the median bet of the surge's first second waited 259 to 432 ms, and p99.9 was 0.8 to 1 s. Later seconds had medians of 183 to 269 ms.
In `drill token-surge`, 97% of the other token's bets were in time, against a goal of 99%.

## Cause
A node lends 8,192 spare [credits](../credits.md) without proof, so that a burst which it can carry is not refused. It cannot tell that from a surge until answers are late.
Every node lends them at once, and much of it is for one hot market. If its owner decides 160,000 bets a second for eight nodes, their credits are half a second of its work.
A shard has one queue for all tokens' bets, so a modest token waits behind the flood.

## Fix
None. With 7,168 spare credits, a rise to 250,000 bets a second that the node could carry met refusals.
A cure needs the owner to say how long its queue is, in its heartbeats, and to keep a queue for each token. We built neither.

## Test
`TestNoWriteThatIsTakenAtTheStartOfASurgeIsLate` and `TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode` are expected to fail.
They play one of those eight nodes in simulated time. A write waits 525 ms, and 94.6% of the other token's are in time.

## Cost
None.
