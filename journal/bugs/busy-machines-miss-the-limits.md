# On busy machines, the limits on time are missed

**Open.** If every node often waits for a core, no node can be gone round. Bets wait longer than the limits allow. Nothing is lost.

## How it showed
In [the outside check](../../test/promises/PROMISES.md#the-results), on cores that it shared with its own load.

- In a region's loss at the peak, markets that stayed had a p99 of 291 ms, against a limit of 250. [On separate machines](../a-region-that-lags.md#on-separate-machines) they had up to 365 ms in a cut.
- On starved cores, keys were in doubt for up to 12.9 s, or a shard took no bet for 14.8 s.
- With 1% of packets lost, the witness stood in for 6 to 10% of the answers, against a limit of 5%.

## Cause
Each has a likeness in a model. We did not trace the real runs, so these causes are likely and not proven.

**The 250 ms.** In the simulator, a bet on a market that stays waits for at most 187 ms when North dies, is cut from South, starves or has a thin uplink. Of that, 120 ms is `stand_in_after`, and 50 is the round trip to the witness.
That leaves some 70 ms for the four or five turns on its way. If each node waits for up to 60 ms between turns, the slowest bet takes over 250 ms in 2 seeds of 16, and 289 ms at worst.

**The 10 s.** A failover takes about a dozen turns in a row. If each node waits for up to 0.4, 0.8 or 1.2 s between turns, it takes at most 2.8, 5.3 or 8.1 s. At 2 s a wait outlasts the longest lease, and it takes up to 12.8 s, and over 10 in 2 seeds of 8.

**The 5%.** A stream that loses packets is [spread over more connections](../packet-loss.md), unless its round trip has doubled, which is taken for a full link. A busy machine can double it too.
In the transport's model 2% of the writes take over 120 ms. After a second of tripled round trips only one connection is left, and one more is allowed every 250 ms. In the next 5 s, 55% do.

**The deposed owner.** On a machine with twice as much work as cores, a burst on one market once made 42 new epochs. A later run, with five nodes on two cores, made none.
In the simulator, 20,000 bets a second depose nobody by themselves, even if the owner can decide only a tenth of them. Nor did they in two seeds if they also made every node wait for up to 600 ms between turns.
With waits of up to 1 s, one of those two seeds changed its owner. Its peers cannot tell so long a silence from a death, and to wait longer would delay every failover. We built nothing for this.

## Fix
None. We built one attempt for each of the first three, and kept none.

| Attempt | Result | Why not |
| --- | --- | --- |
| `stand_in_after` of 60 ms | 1 seed of 16 misses, at 279 ms | It still misses, and more answers would rest on the witness |
| A longest lease of 4 s | None of 8 seeds misses, and the worst takes 9.0 s | It only moves the edge. A dead owner whose lease had grown would be waited for twice as long, and nodes of the last release assume 2 s |
| To double the connections every 250 ms | 17% are late | It still misses, and more connections [make a full link worse](../packet-loss.md#what-failed) |

The first two were in one build.

## Test
`TestMarketsThatStayKeepTheirLimitOnBusyMachines`, `TestAFailoverAmongStarvedMachinesKeepsTheLimit`, `TestABurstOnSharedCoresDeposesNoOwner` and `TestAHotShardKeepsUpThroughLossSoonAfterAQueueHasGone` are expected to fail.

## Cost
None.
