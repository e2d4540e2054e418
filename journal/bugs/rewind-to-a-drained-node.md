# `--accept-loss` hung, or stopped the witness, beside a drained node

**Mended.** The witness gave up its log and still asked for `--accept-loss`, or stopped on a broken invariant.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, in about half the runs with a stranded witness and a running former voter that had the longest log.

## Cause
The witness went back to the furthest point that any peer reported, but only voters pass entries on. So it was stranded again.

## Fix
It goes back to a voter's point (`rewind` in `core/shard/recover.go`). The former voter's extra entries were then given up with the rest.
With protocol 9 [they are kept](the-longest-log-is-no-voters.md), and that node becomes a voter again.

## Test
`TestARecoveryEndsBesideADrainedNode` and `TestARecoveryTakesNoLaterEpochFromADrainedNode`. No model has the witness's rewind, since it decides only whether a recovery ends.

## Cost
None.
