# A voter forgot its vote for a reseating, and helped the old voters

**Mended.** One `recover --accept-loss` could still give a shard two ledgers, if links failed at the wrong moment. No release had reseating.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator, as [before](old-voters-recover-beside-a-reseating.md): the new voters were cut off from most of the old. The old ones elected an owner too, in three ways.

- The permission was given again, as the command does every 3 s while any shard waits.
- A voter restarted, or lost its disk, and voted for a candidate that had missed the reseating and kept its permission.
- The command was run during the split. The side with the empty log recovered it, although the command had counted the other's.

## Cause

A replica remembered its vote only in memory, and only until the next permission. Nothing told a repeat from a new command. And `recover` never asked whether the nodes that answer hear each other.

## Fix

A permission ends that memory only 45 s after the vote, and the command repeats one that accepts loss for at most 30 s.
A replica that has lost its data votes in no recovery until it has been given a permission in its present boot. The command repeats none that accepts loss once a node that it told has restarted or gone silent.
It refuses to accept loss while the nodes that answer are in groups that do not hear each other.

That left out [a node that is alone](recover-counts-a-node-that-is-cut-off.md), and a later command that [names the new voters as lost](silent-voters-may-be-running.md) while they run out of everybody's reach.

## Test

`TestARepeatedPermissionDoesNotRecoverTheOldVoters`, `TestAVoterThatRestartsDoesNotHelpTheOldVotersToRecover`, `TestAPermissionToLoseIsNotRepeatedForLongNorAfterARestart`,
`TestRecoverRepeatsALossOnlyUntilANodeRestarts`, `TestRecoverAcceptsNoLossAcrossASplit`, and `reseat.pml` with `NO_OWN_PERMISSION`.

## Cost

If a node restarts during a recovery, the command may have to be run again. If so many die during a reseating that no other can be held, the old voters wait for a command 45 s after their vote.
