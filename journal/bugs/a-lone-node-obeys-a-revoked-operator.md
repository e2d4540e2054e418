# A node that cannot know of a revocation obeys the revoked operator's token

**Open.** That token can stop the node, and read what a salvage reads: its bets, and the stores.

## How it showed

Independent tests of access tried the revoked token at a node with an empty disk, and at one that had missed the revocation and was restarted out of touch.

## Cause

Such a node can go only by its configuration and its own disk. `found` and `salvage` must work there, just when nobody is left to ask.

## Fix

None yet. A node that has been in touch since it started [asks for an admin token too](obey-shows-bets.md). An empty node knows of none, and to ask after a restart would leave no way to salvage once every admin token is lost.
So [take the hash out of `token_hashes`](../../docs/security.md#revoking-a-token) on every machine.

## Test

`TestAnEmptyNodeObeysNoRevokedOperator` and `TestANodeThatMissedARevocationObeysNoRevokedOperator`, which are expected to fail.

## Cost

Revoking an operator's token takes a change to every node's configuration as well.
