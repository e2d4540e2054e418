# After a power cut, a shard waited for room if an exhausted disk alone had its newest entry

**Mended.** Every node was up, and the others had room, but the shard had no owner until that disk had room too. Nothing was lost.

## How it showed
It was found by reading [the fix for an exhausted voter](an-exhausted-voter-blocks-the-election.md), and then played in the simulator.
A tester of the core showed with real nodes that it is the usual case in 1+1+1, if the disk is the owner's: under load, the owner always has the newest entries.

## Cause
With no safe majority, an election needs every voter that is not given up. The exhausted one votes for no shorter log than its own, and did not stand, since a winner must write.

## Fix
It stands in an election by everyone, if no other replica could win any election and those with room are a majority (`lease.Poll.OnlyHope`). It takes no bets, and steps down once a majority has its log.
It stands at most eight times until the shard takes bets again, or its node restarts. Each attempt takes a few small records from the last of its reserve, and a disk with no room at all stops its node.

It still votes for no shorter log. It cannot tell that its entry was never acknowledged: the other copy may be on a disk that has gone back unnoticed. With `NO_EXHAUSTED_LOG`, [the model](../../model/README.md) loses a bet that way.
The rules for votes and mandates are as they were, and [exhausted.pml](../../model/exhausted.pml) checks the new prospect.

At first it stepped down 1.2 s after its grant had committed. A second tester showed that a region on an old disk then never caught up. It now leads until one has its log.

## Test
`TestAnExhaustedVoterLeadsUntilARegionHasItsLog`.
`TestAnExhaustedVoterWithTheNewestEntryLetsTheOthersElect`, `TestAnExhaustedVoterPassesItsLogOnAfterAPowerCut` and `TestAnExhaustedVoterStopsStandingInVain`. In the tester's case a bet is accepted after 1 s.

## Cost
One more election. It does not stand in a recovery: if another voter is dead too, an operator is needed anyway, and `status` asks for room first.
