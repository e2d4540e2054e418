# A node that cannot know of a revocation answers the token's local reads and feed

**Open.** After `token revoke` has succeeded, a node that is still cut off, or that was frozen with both of its clocks, shows the token what its own replicas hold, until it hears of the revocation.
One that is cut off does so through the feed too, which must outlast a cut as well.
The token can change nothing. [Where a node can know better](a-revoked-token-reads-after-a-pause.md), this is mended.

## How it showed
We looked into what [the fix for writes](stopped-clocks-keep-a-token.md) had left. In the simulator a node is frozen with its clocks, a token is revoked, and a bet is placed.
Each of six nodes in turn heard of the revocation 11 to 87 ms after it woke. Two of them had caught up sooner, and showed the token that later bet.

## Cause
A local read waits for no message from another site. So a node must answer it by what it has heard, and in two cases that is the same whether or not the token was revoked:

- **A region is frozen with its clocks.** Take one run in which the token is revoked meanwhile, and one with no freeze and no revocation. Until a message from outside arrives, every node
  of the region has the same memory, disk and clocks in both. The second run must answer, so the first does. A clock that the machine's host keeps running through the freeze is enough, and the wall clock counts.
- **A region is cut off.** Take one run in which the token is revoked beyond the cut, and one in which it is not. The region hears nothing in either, and [must answer](../../docs/security.md#tokens) in the second.

A retry or a resolve whose key has a record there is answered too, by any node that has missed the revocation: a resolve that finds a record [always answers](../../docs/promises.md#always).
By the code, a feed that already had records when its node froze goes on until the node hears, and a node beside a rival registry reads by its own copy alone. Neither was reproduced.

## Fix
None is possible while local reads stay in their region and outlast a cut, and a token can be revoked while a node is away. One of those would have to go:

- **Refuse every local read once the lease has run out.** We built this. South then answered no local read for any token while it was cut off, or while the other two sites were down,
  and `TestANodeThatIsCutOffGoesOnWithItsLocalReads` failed in all four of its cases. A frozen node's lease has not run out, so it does not help there.
- **Renew the lease for each read.** That takes a majority, so each local read would wait for another site, and none would be answered in a region that is cut off. A feed now does so before its first records, unless its node is cut off.
- **Let `token revoke` fail until every node confirms.** It could then not succeed while any node is dead, and the node would answer all the same.

`token revoke` names the nodes that have not confirmed. To be sure of them, stop them, or keep clients from them until they are back in touch.

## Test
`TestAFrozenNodeAnswersNoLocalReadForARevokedToken`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
