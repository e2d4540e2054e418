# A merge of two registries forgets all but the last 512 revocations

**Open.** A `recover` that is left with [two rival copies of the registry](a-rival-registry-is-believed.md) brings back a token that only the rival had revoked, if the rival has revoked 512 more since.

## How it showed
In the simulator, each region goes on without the other. South revokes a token, and then creates and revokes 512 others. A last recovery has North's log and South's copy, and every node takes the token.

## Cause
A copy keeps 512 tombstones, since nodes gossip all of it. Without a tombstone, a token that the rival revoked looks like one that the log created after the two parted.

## Fix
None yet. After such a recovery, check `token list`. Two were considered, and neither was built. To revoke whatever a full rival lacks would stop honest clients.
To keep every tombstone would let an admin token grow the copy beyond what a frame or its file may hold.

## Test
`TestAMergeKeepsARevocationWhoseTombstoneIsGone`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
