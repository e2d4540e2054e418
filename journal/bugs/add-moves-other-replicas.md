# An add moved replicas between other nodes, once a founder had gone

**Mended.** `node add` copied some replicas from one old node to another, as well as to the new one. Nothing was lost and bets went on, but disks that were filling got fuller.

## How it showed

With 3+3+1, 24 shards and north-1 replaced, adding north-5 copied 6 more replicas to the other nodes.

## Cause

`Arrange` was a function of the set of active nodes alone. It gave newcomers their share, and then dealt out the slots of those that had gone, afresh each time.
Dealing those out first would only have moved the fault from an add to the replacement of a founder.

## Fix

Under protocol 9 the registry records when each node joined, and when each founder left. `Arrange` takes those steps in order, after any that were made before the upgrade. So the upgrade moves nothing.
It mends a cluster whose founder was replaced under an older release too. Until protocol 9 is in force an add still moves others, because the old nodes must agree on where each shard should be.

In 300 random histories of ten changes to 3+3+1 with 24 shards, the copies between other nodes fell from 9,271 to none for adds, and from 2,062 to none for the drains of founders.
For the drains of added nodes they fell from 8,334 to 4,233. Those remain because such a node's step is dropped, which keeps the work bounded by the active nodes and the founders.
For the same reason the end of a drain can move others, if the site has changed since the drain began.

## Test

`TestAnAddMovesNothingElseAfterAFounderHasGone` and `TestAnAddMovesNothingElseAfterAnOlderReleaseReplacedAFounder`.

## Cost

Two numbers for each node in the registry and its notes. The largest difference between two nodes in those histories rose from 5 replicas to 6, and from 2 owned shards to 3.
A founder that is removed and added again takes a newcomer's share, and not the replicas that it was founded with.
