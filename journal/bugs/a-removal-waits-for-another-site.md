# A removal waited for a move in another site

**Mended.** `node remove` did not end while a move in another site waited for a dead node, although the node's replicas had moved. Nothing was lost.
If that node had died just as it became a voter, the replicas of its shards did not move either.

## How it showed
A tester of the operator's tools found it with real nodes. North died with a move pending inside it, and then south-2 died. [The replacement no longer waited](a-dead-learner-holds-the-turn.md), but the removal did.
A second tester killed the newcomer within 25 ms of its catching up.

## Cause
An owner told the other nodes only whether all of its shard's members were in place. So a node was removed only when every shard's were, in every site.
And a swap that had begun could only end, which waited for its newcomer while placement wanted that.

## Fix
An owner says in which sites its shard is in place (`placedIn`, in `core/shard/members.go`). `node add`, `node drain` and `node remove` wait only for their node's site.
A swap stays within one site, so that is the same promise about the node as before. [members.pml](../../model/members.pml) already lets a former voter be wiped or removed while later swaps go on.

A swap whose newcomer cannot catch up now ends without it if another swap could go on, as it already did if the newcomer was no longer wanted.
"Cannot" has one meaning for learners and for new voters: it is silent, or its disk is full or hangs. [newcomer.pml](../../model/newcomer.pml) lets a swap end at any moment, so it covers this.

We did not build a way back to the outgoing voters. It would keep a live copy, but it is a new kind of change to the members, with its own proof.

## Test
`TestANodeIsRemovedWhileAMoveInAnotherSiteWaitsForADeadNode`, `TestASwapWhoseNewcomerDiesHalfwayHoldsUpNoneInAnotherSite`, `TestASwapLeavesTheOtherSitesInPlace` and `TestADrainWaitsOnlyForItsOwnSite`.

## Cost
One more byte in a heartbeat for each shard whose move has waited for a second. To say so at once sent heartbeats to every node at each step of each swap. A swap that ends without its newcomer leaves the shard a copy short, as if the newcomer had died a moment later.
