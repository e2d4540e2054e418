# A merge of two registries removed a node that was in service

**Mended.** A `recover` that was left with [two rival copies of the registry](a-rival-registry-is-believed.md) could remove a running node, with no drain.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, north-2 is removed. Each region then goes on without the other, and North adds a new north-2, which takes shards.
A last recovery merges South's copy, and the other nodes stop talking to north-2.

## Cause
The merge went by the name alone. It took a removal that both copies had for one that the log lacked.
And a node that met a rival while the log could not be read kept it for ever, if the rival's node then left. Any later recovery would have merged it.

## Fix
The merge leaves a node that has joined since the rival removed it. A node goes on reading the log until its rival is settled.

## Test
`TestAMergeKeepsANodeThatWasAddedAgainAfterItsRemoval` and `TestARivalIsForgottenOnceTheLogCanBeReadThoughItsNodeHasGone`, in `internal/lab/sim`.

## Cost
None. Only an add under protocol version 9 records when its node joined, so a name that was used again before that is still removed, and must be added again.
