# A node that is cut off takes `recover` from a revoked token

**Open.** A node that was cut off when an admin token was revoked still takes a permission to recover from that token.

## How it showed
By reading, while [the other ways](revoked-admin-makes-an-heir.md) were closed. The permission does nothing while the node is cut off, since even a recovery that accepts loss needs the votes of a majority, and it lapses after 30 s.
It matters if the node is back in touch before that, and the shard has no owner.

## Cause
`recover` goes by the tokens that a node last knew, since it is how a stopped cluster is started.

## Fix
None yet. Asking for the node's lease on its tokens would close it. But that lease needs most of the nodes that *should* keep some shard, and in the middle of a move those may be dead while its voters are not. The cluster could then never be recovered.
The permission should rather name its token, and each voter refuse one that it knows to be revoked. That needs a new version of the protocol.

## Test
`TestANodeThatMayHaveMissedARevocationPermitsNoRecovery`, in `internal/server/gateway`, is expected to fail.

## Cost
None.
