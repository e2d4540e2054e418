# A shard that went on without a full witness took no suspension once it needed it

**Mended.** The fix needs both regions to have the backlog, and [the other case is open](a-full-witness-is-needed-in-an-outage.md). Nothing was lost, and the shard took no bets meanwhile either.

## How it showed

A review of changed tests. One that passed at `ccb1f64` had been replaced by one that suspends another shard's market. The old one failed with every die that was tried.

## Cause

In 2+2+3, a shard [takes bets without a full witness](one-full-witness-of-three.md). If north-2 and the other two witnesses are then down, its majority needs that one. The witness first had to take all that it missed, which did not fit.
`ccb1f64` passed only because it had refused those bets.

## Fix

The witness skips the backlog (`pastBacklog`, in `core/shard/witness.go`). It may skip what is committed, and whole at a voter in each region. The owner offers that only while an entry waits which could commit in no other way.
The message is the trim point that witnesses already obey, so the protocol is unchanged.

We had ruled this out, because such a witness could win an election with a log whose start no voter of its majority has. But `Poll.Strands` already keeps it from counting a voter that it could not bring up to date.
And that majority could commit nothing before either, since it needed a witness with no room.

## Test

`TestAShardThatNeedsAFullWitnessAgainTakesASuspension` is the old test, unchanged. `TestAFullWitnessSkipsItsBacklogAndNothingIsLost` goes on to wipe either region, or cut the power. `TestAnOwnerIsElectedWithAFullWitnessThatHasABacklog` loses a second full replica.

The simulator's referee held every witness to the old rule, and now has this one exception. [backlog.pml](../../model/backlog.pml) holds in 80,118 states, and breaks without either condition.

## Cost

Until a majority of full replicas has the skipped entries, some majorities have none of their copies, and may have to wait for one. More room at the witness no longer ends that wait.
If that witness leads, the other two trim as far, and an empty replica may skip as far too.
