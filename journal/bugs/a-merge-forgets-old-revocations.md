# A merge of two registries forgets all but the last 512 revocations

**Open.** A `recover` that is left with [two rival copies of the registry](a-rival-registry-is-believed.md) brings back a token that only the rival had revoked, if the rival has revoked 512 more since.

## How it showed
In the simulator, each region goes on without the other. South revokes a token, and then creates and revokes 512 others. A last recovery has North's log and South's copy, and every node takes the token.

## Cause
A copy keeps 512 tombstones, since nodes gossip all of it. Without a tombstone, a token that the rival revoked looks like one that the log created after the two parted.

## Fix
None yet. After such a recovery, check `token list`.

To revoke whatever a rival with 512 tombstones lacks was tried. The test then passes, but the merge also revokes every token that the log has created since the two parted.
In any cluster that had ever revoked 512, [a node that returned to finish its merge](a-given-up-node-finishes-its-merge.md) did the same, and so could stop honest clients at any time.
To spare those, each token would have to say in which era it was created, which changes the copy's format.

To keep every tombstone would let an admin token grow the copy beyond what a frame or its file may hold.

## Test
`TestAMergeKeepsARevocationWhoseTombstoneIsGone`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
