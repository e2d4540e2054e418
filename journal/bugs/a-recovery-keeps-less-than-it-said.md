# A recovery kept less than the command had said

**Mended.** If one more node failed after its survey, `recover --accept-loss` could give up bets that it had said would be kept.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator. Only north-2 had the log, and the command said that 18 entries remained. The empty voters then recovered at entry 0:

- if north-2 restarted without its disk, before or after the permission;
- if north-2 was named, for the data that it had lost of another shard, and died or was cut off before the permission arrived.

In the second way a witness, too, threw away the only copy of a bet, since the voter that had the entries before it was silent.

## Cause

The nodes were never told what the operator had agreed to. They [guessed whom the command had counted](a-recovery-forgets-a-node-that-it-counted.md), and waited for those to answer.
A node that answers may have lost its log, and one that is named and silent looks like one that was dead all along.

## Fix

The permission says where each stopped shard's remaining log ends (`RecoverRequest.kept`). No replica stands or votes for a recovery from a shorter log, unless a later owner wrote it (`Permission.KeepsLess`).
A witness does not give up its entries while the log that was to reach them is missing (`outlook.strandedSinceSurvey`). `reseat.pml` has the rule, as `NO_KEPT`.

The figure leaves out what a deposed owner has not committed, and what an earlier recovery gave up. The printed one may count those, but the winner rightly lacks them.

At first "later" was judged by the newest committed grant. But an owner takes bets before its grant is committed, so a shorter log of the same owner passed for a later one's.
Each replica now says in which epoch its log ends (`Replica.last_epoch`). A longer log of the owner before [still hides that](a-deposed-tail-lowers-the-floor.md).

When shards stay stopped, `recover` names the nodes that have gone silent, restarted or filled their disks since its survey.

## Test

`TestARecoveryKeepsAsMuchAsTheCommandSaid`, `TestARecoveryKeepsAsMuchAsWasSaidOfAnEpochThatHadJustBegun`, `TestAWitnessKeepsItsLogForAVoterThatTheCommandCounted`,
`TestNoReplicaStandsForARecoveryThatKeepsLessThanWasSaid`, `TestNoReplicaVotesForARecoveryThatKeepsLessThanWasSaid` and `TestRecoverSaysWhatItWaitsFor`.

## Cost

If the log is really gone, the command must be run again, and says so. Nothing changes between nodes or on disk. Earlier releases ignore the field, and their command does not send it.
So the rule holds only with this release's command, and not among voters that all run an earlier one.
With over 700 shards in each region, the request can be too long for an earlier release: use that release's command there.
