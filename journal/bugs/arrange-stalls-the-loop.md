# With many shards, a change to the registry outlasted the lease

**Mended.** Once founders had gone, any change, even a new token, held every node up for 160 ms with 256 shards a home, and 2.9 s with 1,024.

## How it showed

`Arrange` was timed with three founders replaced. It runs in each node's turn, at each change.

## Cause

For every slot that it moved, it counted the loads of all the slots again.

## Fix

It keeps the counts. Those cases now take 2 ms and 15 ms, and the arrangements are exactly as before, since nodes of two releases must agree on them.

## Test

`TestTheWorkOfArrangingGrowsNoFasterThanTheShards`, `TestArrangementsAreThoseOfEarlierReleases`.

## Cost

None.
