# A restart in the middle of a recovery brought back a revoked token

**Mended.** The copies of the registry that [a recovery was to merge](a-rival-registry-is-believed.md) were kept only in memory.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, only the witness's copy has a revocation, and north-1 has been sent it. Both lose power just after the election, and the witness loses its disk.
After one more recovery both take the token.

## Cause
A node saved only its own copy, and did not save that this was to be merged. A second `recover` also dropped a copy whose node it named.

## Fix
A node saves the copies in the file of its registry before it acts on the permission, and goes on with the merge when it starts. A later `recover` only adds copies.

## Test
`TestAMergeOutlivesARestartOfEveryNode`, in `internal/lab/sim`. `TestANodeThatOwesAMergeHoldsNoLeaseAndDropsNoCopy`, in `internal/core/node`.

## Cost
`recover` waits for one more write on each node. The file has one more field until the merge, which an older release ignores.
At first a node went on with its merge [even if it had been given up meanwhile](a-given-up-node-finishes-its-merge.md).
