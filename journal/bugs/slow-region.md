# A slow region

**Mended.** At the peak, p99 stayed at 3 to 6 s for as long as a region was slow. Once that was mended, one run in five still had a second with a p99 of 547 ms.

## How it showed
North ran a tenth of the time for 24 s, at 60,000 bets a second. Two runs of two.

## Cause
By reading, the lasting part was [the rule for load](slow-answers-shut-the-window.md): the SDK's window for the slow region shut, and a bet that it holds back does not try the other region.
It has not shown since that was mended.

The last shards left late for the three reasons of [one slow node after another](slow-node-after-another.md).

And bets that entered in South could wait 2.5 s in North. During the election South's replicas have no owner, while North's starved ones still say that they follow one. So South relayed
its bets to them. It took a call back only from a node that had gone silent, though by then it owned the shard itself.

## Fix
A relayed call is also taken back from a node that is slow or late, once its route leads to one that is not (`core/node/node.go`: `reroute`).
In the simulator, over 24 seeds, that took the worst p99 of the first 3 s from 2,582 to 878 ms. The rest is on the other page.

At the peak, on 16 quiet cores, no second from 3 s after the fault had a p99 over 190, 136 and 288 ms, in three runs. The longest wait was 0.8 s, against 2.0 s in one run before.
A fourth had 138 ms. **A fifth had 547 ms, and was not traced:** neither its logs nor which second it was were kept.

That figure is four times `HedgeAfter` and one commit, which is what a bet waits if the SDK puts off its hedge. And the SDK did, if even one bet in fifty was slow through the other region: on a busy shard those
overlap without end, which it took for an overload. Now a quarter must be slow (`client/window.go`).

Those five runs were made while the drills' load [left its `via`](load-leaves-its-via.md). With that and the hedges mended, four runs had at most 350, 269, 240 and 229 ms, on cores that were not quite quiet.

That left two ways for a slow region to cost more than one hedge, which a fake clock shows every time. A region that falls behind by degrees answers late, as an overloaded shard does. Unless other bets had just shown
the shard to be quick through the other region, the SDK put off its hedges, and so the late answers went on winning. And its window for the slow region held bets back, which never tried the other. They waited for over a second.

The SDK now takes the nodes' word. If none in the bet's region is both ready and hears an owner, and one in the other region is, then its hedge is not put off, and a bet that has been held back for `HedgeAfter` goes there (`client/call.go`).

| At the peak, on 16 cores of a machine whose disk had other work | The worst second's p99 from 3 s after the fault, in ms |
| --- | --- |
| Before that fix | 1,976, 223, 201 |
| After | 223, 196, 240, 202, 200 |

So the runs do not show that fix at work, and only the tests do. The run with 1,976 ms was traced, and was another matter: syncs in South and at the witness, which shared that disk, stalled together for about 400 ms.
South's windows then held bets back, and took four seconds to work them off.

## Test
`TestASlowRegionCostsABetOneHedge`, `TestABetThatWasRelayedToAStarvedNodeIsTakenBack` and `TestAFewSlowBetsInTheOtherRegionPutOffNoHedge` fail without their fixes. `TestAStarvedNodeDoesNotFightForItsShard` plays a slow region too.
`TestASlowRegionAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed. In the simulator, in 24 seeds of 24 s, no bet waited 180 ms after the first 3 s.

## Cost
A call that is taken back may be handled twice, which is safe. The SDK may hedge up to a quarter of a shard's bets before it holds its hedges back. A region with no ready node no longer shields the other from its bets, which meet the rule for load there. See also the other page.
