# One slow node after another

**Mended.** At the peak, when one node mended as its neighbour turned slow, the hot market had a p99 of 4 to 9 s, and a bet once waited 11.7 s.

## How it showed
north-1 ran a tenth of the time for 12 s, and then north-2 did, at 60,000 bets a second. Two runs of two.

## Cause
Most of it was [the rule for load](slow-answers-shut-the-window.md). Beyond that, a node must itself find that it is slow, and three things kept its shards there meanwhile.

- **The verdict came late.** It took a second of the node's own turns, and a gap between two counts as 250 ms at most. A starved node's backlog
  makes each turn longer than the last: we saw 200, 200, 800 and 600 ms. So the verdict took over 2 s.
- **It fought for what it had lost.** Its first stall often cost it its shards. It then stood again, having the longest log, and deposed the new owner.
- **Its own stalls lengthened its lease.** At the peak, two stalls took it from 200 to 752 ms. The next turn lasted 800 ms, and the others had to wait that lease out.

## Fix
Three stalls of 100 ms, in one spell of being outpaced, are proof that a node is starved. Before that, if the others can do without it:

- From the first stall it leaves elections to them, and asks for no more than the shortest lease (`Facts.Faltering`).
- From the second it steps down wherever its lease has run out (`Facts.Stalling`). With a short lease it would otherwise wake too late to decide, and yet in time to keep its voters bound.

The two rules on the lease had each been tried alone, and dropped, because they made [a slow region](slow-region.md) worse. The first needs the second, and the second met the bug on that page.

| With north-1 starved, in 24 seeds of the simulator | Longest stall, mean | p99 of the first 3 s, mean |
| --- | --- | --- |
| Neither | 439 ms | 539 ms |
| The short lease alone | 546 ms | 554 ms |
| Both | 359 ms | 368 ms |

At the peak, on 16 quiet cores, no second from 3 s after a fault had a p99 over 131, 165 and 124 ms, in three runs. The longest wait was 0.6 s, against 1.3 s in one run without those two rules.

## Test
`TestAStarvedNodeDoesNotFightForItsShard`, `TestAStarvedOwnerLeavesBeforeItFallsSilent`, `TestWhoIsSlow`, `TestAnOwnersOwnStallsDoNotPutOffItsFailover` and
`TestAnOwnerThatKeepsStallingDoesNotKeepItsVotersBound` fail without the fix. `TestOneSlowNodeAfterAnotherAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
A node that stalls three times in quick succession now loses its shards, although it might have mended within the second. So may one that stalls twice, where a longer lease used to carry it over the second stall.
In the matrix, cells with a starved node that were near a limit fall on either side of it. With the rule of three stalls, of the 181 in which slow parts complete the majority, 26 missed before and 24 after.
With the rules on the lease, 25 of the 1,193 cells with a starved part missed, against 24. The two that are new, `2+2+1/starved@north/starved@south-1` and `1+1+1/starved@north-1/uplink-thin@south-1`,
miss in 11 of 24 runs, over 12 seeds, with those rules, and in 9 without.

In 1+1+1, a failover takes up to about 210 ms longer if the only other candidate has just stalled. Two cells of the matrix that were near their limit now stall for about 12 s, and four others no longer miss.
