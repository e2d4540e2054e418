# A region that turns slow costs more than one that dies

**Open.** When a region's links turn thin, its bets wait for 1 to 2.4 s before its shards have left. When all of it is starved, they wait for up to 510 ms. A dead region costs up to 375. Nothing is lost.

## How it showed
In the first seconds of `drill region-thin` and `drill region-starve`, and in the simulator.

## Cause
**A thin link** still carries the renewals, so the owner keeps its lease. It takes 400 ms of queue to tell that from a lost packet, and 300 ms more on every path before the node counts as slow.
It then gives an heir 300 ms to get the log, which none can, and only then steps aside.

**A starved region** loses its shards after one stall. But it is still heard, so the witness stands in for it only once the new owner's first batch is 120 ms old.

## Fix
None. Each of those waits keeps a shard from moving for one lost packet or one flap. We did not try shorter ones.

## Test
`TestAThinWayOutCostsNoMoreThanADeadRegion` is expected to fail. `TestAStarvedRegionCostsOneStallAndAStandIn` holds the second to its present cost.

## Cost
None.
