# A removal waits for a move in another site

**Open.** `node remove` does not end while a move in another site waits for a dead node. The node's replicas do move, so it can be stopped once `status` shows that. Nothing is lost.
Run the command again when the dead node is back, or has been drained.
If that node died just as it became a voter, the replicas of its shards do not move either, until then.

## How it showed
A tester of the operator's tools found it with real nodes. North died with a move pending inside it, and then south-2 died. [The replacement no longer waits](a-dead-learner-holds-the-turn.md), but the removal does.
A second tester killed the newcomer within 25 ms of its catching up.

## Cause
An owner tells the other nodes only whether all of its shard's members are in place. So a node is removed only when every shard's are, in every site.
And a swap that has begun can only end, which waits for its newcomer while placement wants that.

## Fix
None. Owners would have to say which nodes they have left, which changes the heartbeat, and the rule that keeps a voter from being removed.

## Test
`TestANodeIsRemovedWhileAMoveInAnotherSiteWaitsForADeadNode` and `TestASwapWhoseNewcomerDiesHalfwayHoldsUpNoneInAnotherSite`, which are expected to fail.

## Cost
None.
