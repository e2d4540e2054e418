# A node that was cut off took `recover` from a revoked token

**Mended.** A node that was cut off when an admin token was revoked still took a permission to recover from that token.

## How it showed
By reading, while [the other ways](revoked-admin-makes-an-heir.md) were closed. The permission did nothing while the node was cut off, and lapsed after 30 s.
It mattered if the node was back in touch before that, and the shard had no owner.

## Cause
`recover` went by the tokens that a node last knew, since it is how a stopped cluster is started.

## Fix
A node ignores `recover` unless it holds the lease on its tokens. That takes no owner: heartbeats from most of the voters of any of its shards renew the lease,
and even a recovery that accepts loss needs the votes of as many.

The node logs that it has ignored the call, and [says so in its answer](recover-says-all-agreed.md). A refusal would let a node that votes nowhere stop the command for all the others.

At first that could keep a recovery from ever happening. A peer with a [rival copy of the registry](a-given-up-registry-returns.md) renews no lease, and only an owner or a recovery settles which copy stands.
If the one node that could be elected needed that peer for its majority, it ignored every `recover`. A node now takes one from a token that both copies accept. A token that only one has is still ignored: use one from the configuration.

## Test
`TestANodeThatMayHaveMissedARevocationPermitsNoRecovery`, in `internal/server/gateway`, and `TestAMajorityOfVotersRenewsTheLeaseOnTokensInTheMiddleOfAMove`, in `internal/lab/sim`.
For a rival, `TestBesideARivalRegistryOnlyATokenOfBothPermitsARecovery` and `TestARivalRegistryKeepsNoRecoveryFromBeingPermitted`.

## Cost
A node that has only just met its peers may ignore the first permission. `homeward recover` gives it again every 3 s.
