# A ring of one-way cuts stops every shard

**Open.** If each of the three links between the sites is cut one way, all in the same sense, no bet is taken until one of them is mended.

## How it showed
In the simulator, North could not send to South, South to the witness, nor the witness to North. Every site could still reach each other one, directly or by way of the third,
so [the matrix](../matrix.md) would count that as a safe majority. It plays only pairs of faults. No shard had an owner for the 30 s that were played, in any of the three layouts.

## Cause
Not traced. No link works both ways, so every exchange must go out by one path and come back by another. North's status called the witness silent.

## Fix
None yet. It takes three faults, and mending any one of them leaves a pair that the matrix passes.

## Test
`TestBetsGoOnThroughARingOfOneWayCuts`, which is expected to fail.

## Cost
None yet.
