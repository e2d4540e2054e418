# One slow node after another

**Open.** At the peak, when one node mends as its neighbour turns slow, the hot market has a p99 of 4 to 9 s, and a bet once waited 11.7 s.

## How it showed
north-1 ran a tenth of the time for 12 s, and then north-2 did, at 60,000 bets a second. Two runs of two.

It has not been played at the peak since [the rule for load was mended](slow-answers-shut-the-window.md). At 12,000 bets a second, on four cores of a busy machine, it missed 400 ms in two runs of two.
In the one that was read, the worst p99 was 2 s, and no bet waited for 10 s.

## Cause
Traced at 12,000 and 28,000 bets a second. A node must itself find that it is slow, and three things kept its shards there meanwhile.

- **The verdict came late.** It took a second of the node's own turns, and a gap between two counts as 250 ms at most. A starved node's backlog
  makes each turn longer than the last: we saw 200, 200, 800 and 600 ms. So the verdict took over 2 s.
- **It fought for what it had lost.** Its first stall often cost it its shards. It then stood again, having the longest log, and deposed the new owner.
- **Its own stalls lengthen its lease.** When it falls silent at last, the others must wait that out.

## Fix
The first two are mended. Three stalls of 100 ms, in one spell of being outpaced, are proof that a node is starved. From the first it leaves
elections to the others, if they can do without it (`Facts.Faltering`). In the simulator, over 16 seeds, the mean p99 of the first 3 s fell from 918 to 507 ms.

At 28,000 bets a second the worst second's p99 was 2.0 s before, and 1.4 s after, in one run each. That is too few to rely on, and **it has not been played at the peak.**

The third is open. Two attempts made a slow region worse in the simulator, and were dropped:

| Attempt | With North starved |
| --- | --- |
| A faltering owner's lease does not grow | The longest stall rose from about 550 to about 900 ms |
| A starved owner with no heir steps down at once | The mean p99 of the first 3 s rose from 880 to 1,200 ms |

## Test
`TestAStarvedNodeDoesNotFightForItsShard`, `TestAStarvedOwnerLeavesBeforeItFallsSilent` and `TestWhoIsSlow` fail without the fix.
`TestAnOwnersOwnStallsDoNotPutOffItsFailover` shows what is left, and is expected to fail.
`TestOneSlowNodeAfterAnotherAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed. It is still marked as expected to fail at the peak.
At 12,000 bets a second, on six cores, it passed in the one run since the fix.

## Cost
A node that stalls three times in quick succession now loses its shards, although it might have mended within the second.
In the matrix, cells with a starved node that were near a limit fall on either side of it. Of the 181 in which slow parts complete the majority, 26 missed before and 24 after.

In 1+1+1, a failover takes up to about 210 ms longer if the only other candidate has just stalled. Two cells of the matrix that were near their limit now stall for about 12 s, and four others no longer miss.
