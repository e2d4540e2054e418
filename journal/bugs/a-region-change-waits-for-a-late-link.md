# No shard is handed to a region that is over a second away

**Open.** It is mended up to a round trip of 1 s. Beyond that `region empty` reports the shards that have yet to move, and fails after 15 minutes. Nothing is lost. Bets go on, unless the near region's disks are full too, and the other is over 670 ms away.

## How it showed
In the simulator, in two ways. With the regions 300 ms apart, a shard that had failed over did not go home for `region return`. And with South 300 ms from both North and the witness, which were near each other, `region empty north` moved no shard.

## Cause
Over a late link only an operator undoes a failover, and an owner learned of the operator's wish only when placement's first choice changed. A `region return` that had already taken effect changed nothing more.

A region that is far from both other sites has stepped aside as slow. No owner handed it a shard, unless [that owner's disk was full](a-full-owner-is-never-replaced-by-a-slower.md) and the round trip was under 670 ms.

## Fix
Under protocol 10 the registry records each `region return`, and every replica takes that as the operator's wish. If a shard fails over while the command waits, run the command again. It does not repeat itself, since that could undo another operator's `region empty`.

While a region is emptied, a node of the other is *chosen* if it is [merely far away](a-distant-region-is-no-copy.md) (`judgeChosen`, in `core/peers/speed.go`). It does not step aside for its links, it may be an heir, the voters hold back for its round trip, and it waits for its lease to lengthen.
A thin link, a slow disk or a lack of CPU sends the shards back as before. So does the return. A far region that is itself returned [stays aside](a-return-waits-for-a-far-region.md).

Leaving the distance out of the node's reported delay was tried first. The emptied region then found itself the slower, and stepped aside.

Beyond 1 s there is no fix yet, and the handover is not what is missing. With South 1.5 s from both other sites, it took no bet in the 15 s after North had died.
Letting a full owner hand over at any distance was tried: such an heir was given the shard every 6 s, and took no bet.

Below 1 s, some returns never ended. In 2+2+1, with the regions 300 ms apart and the witness 150 ms from each, a shard had not gone home after 40 s in 4 seeds of 16.
A node learned a link's usual round trip only while the link was not late. So one that had found its link to the witness late as it grew longer called it slow for good, beside others that had not.
It now learns that of a far link too, up to the same 150 ms as a node that has just started. All 16 are home within 12 s.

A chosen node also believes a neighbour that has been well since, and then finds its links slow. It used to win the shard from that neighbour, behind the same thin link, and take no bets.

Seed 3305930837 of the outside check may be the same, which we did not confirm. In 2+2+3, with the regions 600 ms apart and the witness 150 ms from each, no shard had every copy a minute after the last of 16 faults, in two runs of two.
There was no load by then, and yet nodes of South still went round their links to the witness. Six short plans with a few such faults each became whole, as did power cuts in the simulator. So no test but that seed shows it.
Seed 3700968341, with every site 600 ms from the others, did the same in two runs of two. It also kept a key in doubt for 12.1 and 11.8 s, after North had come back with old disks while the witness was paused. Seed 3985466105, with `stand_in_after = "never"`, kept one for 12.0 s after North came back. We traced neither.

## Test
`TestARegionReturnsAlthoughItsShardsFailOverMeanwhile`, `TestARegionReturnsOverALongPathInEverySeed`, `TestARegionIsEmptiedIntoOneThatIsFarFromBothOtherSites` and `TestAFarRegionKeepsTheShardsOfOneThatIsEmptiedUntilItHasReasonNotTo`.

`TestARegionIsEmptiedIntoOneThatIsOverASecondAway` and `TestAFullRegionHandsOverToOneThatIsOverASecondAway` are expected to fail.

## Cost
One more stamp in the registry, once a region has been returned. In the simulator such an emptying takes 12 to 16 s, and stops a shard for 1 s at 300 ms and 2.8 s at 900 ms. Every bet then waits for that round trip, until the region is returned.
