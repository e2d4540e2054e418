# A node that had been cut off drove its neighbour's shards away

**Mended.** Its word on the links is not taken until it has been well again.

## How it showed

Seed 10025628 of the simulator. North-1 was cut off for 2 s in every 4. North-2, which had no fault, stepped aside twice, and its shard was not home 10 s after the last cut.

## Cause

A node believes a neighbour that finds every path to the other sites late, once they have been in touch for 2 s. North-1 came back with its frames on detours, and went on calling its links slow for longer than that.

## Fix

If a neighbour calls its links slow within those 2 s of coming back from a cut, it is not believed for the whole of that spell.

## Test

`TestANeighbourThatTurnsSlowAsItComesBackIsNotBelieved` and `TestANodeThatWasCutOffDrivesNoShardFromItsNeighbour`.

## Cost

If the site's links do turn slow just then, the node must find that out for itself.
