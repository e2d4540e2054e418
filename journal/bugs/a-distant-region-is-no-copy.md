# No shard has every copy while the other region is far away

**Open.** While the witness stands in, `status` does not say that a shard has every copy, although every voter may be up to date. `node restart` then waits until the link is mended. Bets go on, and nothing is lost.

## How it showed
The outside check's seed 3440024769. The regions were 600 ms apart and the witness 150 ms from each, so their frames went by way of the witness. A minute after the last other fault, with no load, no shard had every copy.
With a direct path of over 120 ms the same holds for as long as bets keep coming.

## Cause
An owner reports every copy only while the witness does not stand in (`core/shard/describe.go`). It stands in whenever the other region is 120 ms late, or is heard only by way of the witness.
A path that is merely long does that for good.

## Fix
None yet. That condition cannot simply go, because `node restart` reads it as leave to stop any one node. Here the witness carries all that passes between the regions, as it does in a cut, and `status` rightly says not to stop it.
It takes two verdicts where there is one: that every copy is there, and that any node can be spared.

## Test
`TestAShardHasEveryCopyOverALongPath` is expected to fail.

## Cost
None.
