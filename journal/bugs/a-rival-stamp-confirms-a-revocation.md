# A rival registry's stamp passed for having a revocation

**Mended.** `token revoke` succeeded at once, while a node with [a copy of the registry that was given up](a-given-up-registry-returns.md) still took the token.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, a node takes such a copy from its neighbour, and is then cut off from the other sites. The revocation does not wait for its lease to run out.

## Cause
A node counted as having the revocation if its stamp was no older. A rival's stamp can be newer than any that the log has.

## Fix
A node whose stamp is of another era than the revoking node's counts as lacking the revocation. The bug was never in a release.
That was not enough by itself, since [such a node's lease never ran out](a-rival-registry-is-believed.md) while it heard its peers.

## Test
`TestARevocationOutlastsTheLeaseOfANodeWithARivalRegistry`, in `internal/lab/sim`.

## Cost
Beside such a node, `token revoke` waits out the lease, or fails, as it does beside one that is cut off.
