# A resting replica waited for ever for one that would never stand

**Mended.** A shard could stay without an owner for as long as a region's clocks ran at the wrong rate. Nothing was lost.

## How it showed
Seed 7335051, on 2+2+3. The clocks of both of South's nodes, and of one of the witness's, began to run ten times too fast. South stepped down, and no bet was decided in the next 10 s.

## Cause
North lacked the last entry, so it could not win. South had it, but a replica whose clock is off never stands. That left the witness, which could have led for long enough to give North the entry.
It was resting, and a resting replica left the election to any better candidate without limit. No report says that its sender will never stand.

## Fix
A resting replica that could win waits 3 s for the better ones, as a slow one already did, and then stands (`election.mayStand`).
That covers every reason for which a better one may hold back. It changes only when a replica stands. The Spin models let one stand at any moment, so they cover it as they are.

## Test
`TestARestingReplicaDoesNotWaitForEverForABetterOne`, and `TestTheWitnessStandsWhenTheRegionWithTheLongestLogCannot`, a story in which the better replica's requests for votes are lost.

## Cost
None while a better candidate stands. In that seed the shard is without an owner for 3.4 s.
