# `region empty` and `region return` can wait for as long as a link is late

**Open.** The command reports the shards that have yet to move, and fails after 15 minutes. Nothing is lost. Bets go on, unless the near region's disks are full too, and the other is over 670 ms away.

## How it showed
In the simulator, in two ways. With the regions 300 ms apart, a shard that had failed over did not go home for `region return`. And with South 300 ms from both North and the witness, which were near each other, `region empty north` moved no shard.

## Cause
Over a late link only an operator undoes a failover, and an owner learns of the operator's wish only when placement's first choice changes. A `region return` that has already taken effect changes nothing more.

A region that is far from both other sites has stepped aside as slow. No owner hands it a shard, unless [that owner's disk is full](a-full-owner-is-never-replaced-by-a-slower.md) and the round trip is under 670 ms.

## Fix
None yet. For the first, run `region empty` and `region return` again. The second needs a slow region to keep the shards that it is given, which is the opposite of what it does now.
Letting a full owner hand over at any distance was tried: an heir 1.5 s away was given the shard every 6 s, and took no bet.

## Test
`TestARegionReturnsAlthoughItsShardsFailOverMeanwhile`, `TestARegionIsEmptiedIntoOneThatIsFarFromBothOtherSites` and `TestAFullRegionHandsOverToOneThatIsOverASecondAway` are expected to fail.

## Cost
None.
