# A merge of two registries forgot all but the last 512 revocations

**Mended.** A `recover` that was left with [two rival copies of the registry](a-rival-registry-is-believed.md) brought back a token that only the rival had revoked, if the rival had revoked 512 more since.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, each region goes on without the other. South revokes a token, and then creates and revokes 512 others. A last recovery has North's log and South's copy, and every node took the token.

## Cause
A copy keeps 512 tombstones, since nodes gossip all of it. Without a tombstone, a token that the rival revoked looked like one that the log created after the two parted.

## Fix
A copy says at which stamp each of its tokens was created, and how far it came in each era. If it has passed a token's creation and lacks the token, it has revoked it. This is the version vector of an observed-remove set.
A token that is written again after a loss keeps its first stamp.

To revoke whatever a rival with 512 tombstones lacks was tried first. That also revoked every token that the log had created since the two parted.

## Test
`TestAMergeKeepsARevocationWhoseTombstoneIsGone`, in `internal/lab/sim`. `TestAMergeRevokesJustTheTokensThatTheRivalRevoked`, in `internal/core/registry`. `merge.pml` (in `ccb1f64`).

## Cost
A copy grows by about 60 bytes for each token, and 45 for each era. Both follow from the log, so there is no new protocol.
An older release drops them, and its copy has them again after the next change through a newer one. Until then it has only its tombstones.
