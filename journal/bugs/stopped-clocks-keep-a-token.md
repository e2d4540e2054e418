# A node whose clocks both stop keeps a revoked token

**Open.** A node that was paused with both of its clocks, across a `token revoke`, takes the token's bets from when it wakes until it is sent the registry.

## How it showed
In the simulator, a node is paused and both of its clocks stand still, as a virtual machine's may. The revocation succeeds without it, and the node's lease on its tokens has not run out.
Changes to tokens and nodes are safe all the same, since the registry checks who asks. Until this is mended, stop any node that `token revoke` names before it is woken.

## Cause
[The lease](revoked-admin-makes-an-heir.md) is measured by the node's own clocks. A shard's lease can rely on them, because the other voters refuse a deposed owner. Nobody else checks a token.

## Fix
None yet. A write that is passed on should carry the stamp of the registry that judged its token, and an owner should refuse one from before its latest revocation. That changes what nodes send.

## Test
`TestARevocationOutlastsTheLeaseOfANodeWhoseClocksBothStop`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
