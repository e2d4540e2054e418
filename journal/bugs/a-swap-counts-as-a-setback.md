# An owner that left in a swap rested as if it had failed

**Mended.** A shard made a needless move, and reached its node seconds late. It took bets meanwhile.

## How it showed
`homeward sim --seed 17995895710893` fails at `88e2db18` with *progress once faults end*. An add swaps the owner, north-2, out of the shard at 18.1 s. A drain of north-1 brings it back as the first choice at 18.6 s.
But it reports that it is resting, so north-3 wins that election. The rest lasts until 22.0 s, and only then do the 3 s begin for which an heir must be fit.

## Cause
Every parting without an heir counted as a setback, even that of an owner which was no longer a voter because placement wished it.

## Fix
That parting counts for nothing. A rest only orders the candidates, and the models let any of them stand, so they do not change. The seed's run is the same until 18.1 s, and north-2 then wins the election at 18.7 s.

## Test
`TestAnOwnerThatLeavesInASwapNeedsNoRestBeforeItReturns`.

## Cost
None.
