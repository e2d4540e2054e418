# One revoked token could stop and read a node that had missed its revocation

**Mended.** [What no node can know](../what-a-lone-node-can-know.md) has the cases that are left.

## How it showed
An independent test of access restarted such a node out of touch, and stopped it with the revoked operator's token. While mending that we found a second way, which needed no restart and took an admin token too: start an empty witness beside it.

## Cause
A node that had not been in touch since it started let the operator's token act alone, so that a cluster could be salvaged when every admin token was lost. But a power cut restarts a node too.

And any one token would do under the lease on the tokens. Heartbeats renew that, even from a peer whose disk has lost the revocation.

## Fix
One token stops or reads a node only if the registry's owner confirms it. Otherwise a second, different token must come from the node's `token_hashes`. An operator with no admin token adds a second hash there, which only somebody who runs the machine can do.
That retires the rule about restarts.

A `found` that was cut short now shows the generation's held token beside init's, at the nodes that have entered it.

## Test
`TestANodeThatMissedARevocationObeysNoRevokedOperator`, `TestFoundFinishesWhatOnlyOneNodeHasEntered` and `TestEveryCallByEveryHolderAtANodeInEveryState`.

## Cost
A salvage with no admin token takes an edit of `homeward.toml` as well as a restart.
