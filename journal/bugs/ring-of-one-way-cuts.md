# A ring of one-way cuts stops every shard

**Open.** If each of the three links between the sites is cut one way, all in the same sense, no bet is taken until one of them is mended.

## How it showed
In the simulator, North could not send to South, South to the witness, nor the witness to North. Every site could still reach each other one, directly or by way of the third,
so [the matrix](../matrix.md) would count that as a safe majority. It plays only pairs of faults. No shard had an owner for the 30 s that were played, in any of the three layouts.

## Cause
By reading: a link is judged by its round trip, and a relay is taken only if both of its links are good (`peers/path.go`). Here no link between sites has a round trip, so no relay is taken.

## Fix
None yet. Each direction of a link would have to be judged by itself. The bug takes three faults, and mending any one of them leaves a pair that the matrix passes.

## Test
`TestBetsGoOnThroughARingOfOneWayCuts`, which is expected to fail.

## Cost
None yet.
