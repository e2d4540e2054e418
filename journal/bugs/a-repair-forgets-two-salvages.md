# A repair that goes back past two salvages leaves its node in an old generation

**Open.** Its peers refuse it until an operator empties it, as `status` says.

## How it showed
In the simulator, as a sibling of [a repair past one salvage](a-repair-forgets-a-salvage.md).

## Cause
A plan has checked only the logs of its parent generation. An older log may hold entries that the first salvage gave up, so the node does not apply the newest plan to it.
Nor can it apply any plan whose copy in `homeward.peers` is damaged too.

## Fix
None yet. The node would have to keep every plan since its oldest segment, and apply each in turn.

## Test
`TestARepairToBeforeTwoSalvagesKeepsItsNodeInItsGeneration`, which is expected to fail.

## Cost
Its shards are a copy short until it is emptied.
