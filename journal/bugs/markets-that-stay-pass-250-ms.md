# Markets that stay can pass 250 ms in the second of a region's loss

**Open.** In the second after a region died at the peak, markets that did not move had a p99 of 254 ms.

## How it showed
In the scenario `peak` of [the check from outside](../../test/promises), at `01f632f`, with the machine to itself. Its other seconds had at most 162 ms. A second run, at `97ab584`, had 245. [An earlier check](../final-check.md) saw the same on busy machines.

## Cause
Not traced. That client uses stock grpc-go. With the SDK, `drill region-loss` gives [178 to 183 ms](../what-the-fixes-cost.md).

## Fix
None has been tried.

## Test
`test/promises/run -scenarios peak`. It judges speed and misses narrowly, so CI does not run it. The simulator's `TestMarketsThatStayDoNotWaitForARegionsDeath` passes.

## Cost
None.
