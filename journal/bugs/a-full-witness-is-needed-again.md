# A shard that went on without a full witness takes no suspension once it needs it

**Open.** Nothing is lost, and the shard takes no bets meanwhile either.

## How it showed

A review of changed tests. One that passed at `ccb1f64` had been replaced by one that suspends another shard's market. The old one fails with every die that was tried.

## Cause

In 2+2+3, a shard [takes bets without a full witness](one-full-witness-of-three.md). If north-2 and the other two witnesses are then down, its majority needs that one. The witness must first take all that it missed, which does not fit.
`ccb1f64` passed only because it had refused those bets.

## Fix

None yet. To refuse the bets would bring the other bug back, which takes two faults where this takes four. The witness could skip what the other two hold, but it could then win an election with a log whose bytes no voter of its majority has.

## Test

`TestAShardThatNeedsAFullWitnessAgainTakesASuspension` is the old test, and is expected to fail.

## Cost

A suspension stays undecided until a voter returns or the witness has room.
