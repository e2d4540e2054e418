# With a region dead, a shard that needs a full witness again takes no suspension

**Open.** Nothing is lost, and the shard takes no bets meanwhile either.

## How it showed

In the simulator, as a sibling of [the case that is mended](a-full-witness-is-needed-again.md). In 2+2+3, North was dead and witness-1 was full. South took 5,000 bets with the other two witnesses, and witness-2 then died.

## Cause

A full witness skips only what both regions hold, and North has none of this backlog.

## Fix

None. We tried a skip to whatever is committed, in the model: `model/check.sh backlog NO_COPY_IN_EACH`. An owner takes what a witness has skipped to be in both regions, so `durableIn` would name one that never had the bet.
A witness that leads also has the others trim up to its own base, which would here delete the only copies outside South.

It would take a second kind of base, saved and reported apart from the trim point, and known to elections, `recover` and salvage. That was not built.

## Test

`TestAShardThatNeedsAFullWitnessAgainDuringAnOutageTakesASuspension` is expected to fail.

## Cost

A suspension stays undecided until a voter returns or the witness has room.
