# A region that turns slow costs more than one that dies

**Open.** When a region's links turn thin, its bets wait for 0.6 to 1 s before its shards have left. When all of it is starved, they wait for up to 510 ms. A dead region costs up to 375. Nothing is lost.

## How it showed
In the first seconds of `drill region-thin` and `drill region-starve`, and in the simulator.

## Cause
**A thin link** still carries the renewals, so the owner keeps its lease. It takes 400 ms of queue to tell that from a lost packet, or from one node's bad uplink, which a neighbour can relay around. An election follows, and a second if the witness has the longest log.

**Either kind of region is still heard,** so the witness stands in for it only once the new owner's first batch is 120 ms old.

## Fix
None for those two waits. The first keeps a shard from moving for one lost packet, and the second is what `stand_in_after` promises. [The others are gone](../leaving-a-slow-region.md).

## Test
`TestAThinWayOutCostsNoMoreThanADeadRegion` is expected to fail. `TestAThinWayOutCostsItsDiscoveryAndOneElection` and `TestAStarvedRegionCostsOneStallAndAStandIn` hold each to its present cost.

## Cost
None.
