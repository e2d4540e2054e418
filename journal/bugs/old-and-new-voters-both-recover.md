# Old and new voters both recovered one shard

**Mended.** One `recover --accept-loss` could elect two owners, or one that lacked bets which a running voter had.

## How it showed

In the simulator's ruin plot. Both regions' voters had been replaced, and the old ones did not know. The two sets had only the witness in common, which had lost its disk and so was named.

## Cause

A candidate waits for any node that placement wants and that knows of later members, unless the operator has given that node up. But `status` names a running node that has lost data of any one shard, and its other replicas may be whole.

## Fix

A recovery that accepts loss also waits for a node that was named, if it is running, knows of later members, and is one of their voters.

## Test

`TestOldAndNewVotersDoNotBothRecover`. No model has this rule.

## Cost

If that node cannot win either, the operator must stop it. Two sets of voters can still both recover if placement wants none of the later set's nodes that have their data.
