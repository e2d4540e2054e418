# A node that has missed a revocation answers the token's local reads

**Open.** After `token revoke` has succeeded, a node that was frozen or cut off shows the token what its own replicas hold, until it hears of the revocation. The token can change nothing.

## How it showed
We looked into what [the fix for writes](stopped-clocks-keep-a-token.md) had left. In the simulator a node is frozen with its clocks, a token is revoked, and a bet is placed.
Each of six nodes in turn heard of the revocation 11 to 87 ms after it woke. Two of them had caught up sooner, and showed the token that later bet.

## Cause
A local read waits for no message, and until one arrives, a node that was frozen is just as it would be if no time had passed. So no rule of its own can refuse that read.
The registry then comes with a peer's next beat, and the shard's entries may be quicker.

By the code, the feed and a backup are served likewise, with what the node fetches from others, since a fetch names no token. They end within 200 ms of the node's hearing. That was not reproduced.

## Fix
None that keeps local reads local. [What such a node passes on](a-revoked-token-reads-through-a-frozen-node.md) is now refused, but for those fetches. We built none of these:

- **Renew the lease on the tokens for each read.** That takes a majority, so each local read would wait for another site, and none would be answered in a region that is cut off.
- **Refuse reads once the lease has run out.** That too ends local reads in such a region, and a frozen node's lease has not run out.
- **Let `token revoke` fail until every node confirms.** It could then not succeed while any node is dead, and the node would answer all the same.
- **Send the registry in each frame of entries to a node that lacks it,** as with a vote. The token would see only bets from before the revocation. But the whole registry would go again and again to a node that is slow or behind a thin link.

`token revoke` names the nodes that have not confirmed. To be sure of them, stop them, or keep clients from them until they are back in touch.

## Test
`TestAFrozenNodeAnswersNoLocalReadForARevokedToken`, in `internal/lab/sim`, is expected to fail.

## Cost
None so far.
