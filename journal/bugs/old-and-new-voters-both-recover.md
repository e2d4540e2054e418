# Old and new voters both recovered one shard

**Mended.** One `recover --accept-loss` could elect two owners, or one that lacked bets which a running voter had.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator's ruin plot. Both regions' voters had been replaced, and the old ones did not know. The two sets had only the witness in common, which had lost its disk and so was named.

## Cause

A candidate waits for any node that placement wants and that knows of later members, unless the operator has given that node up. But `status` names a running node that has lost data of any one shard, and its other replicas may be whole.

## Fix

A recovery that accepts loss also waits for a node that was named, if it is running, knows of later members, and is one of their voters.
That holds for a voter of its own too. The first fix left those out, though a voter that is named cannot stop it by refusing its vote.

## Test

`TestOldAndNewVotersDoNotBothRecover`, `TestAVoterOfBothSetsDoesNotRecoverBesideAnOldOne`, and `ALL_NAMED` in [members.pml](../../model/members.pml).

## Cost

If that node cannot win either, the operator must stop it. Two sets of voters can still both recover if placement wants none of the later set's nodes that have their data,
or if only a witness has the later set's log and it has trimmed nothing. Neither has been seen, and `recover` lists such a shard.
