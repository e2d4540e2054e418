# A node that cannot know of a revocation obeys the revoked operator's token

**Open.** That token can stop an empty node, and read the stores through it.

## How it showed

An independent test of access tried the revoked token at a node with an empty disk, while the others were down.

## Cause

Such a node can go only by its configuration. It is in the very state of a node that has just been installed, where that token must be able to run `found`.

## Fix

[None can exist](../what-a-lone-node-can-know.md) while the configuration has the hash. So [take it out of `token_hashes`](../../docs/security.md#revoking-a-token) on every machine.
A node that has its disk, and missed the revocation, [no longer obeys that token alone](one-token-stops-a-lone-node.md).

## Test

`TestAnEmptyNodeObeysNoRevokedOperator`, which is expected to fail.

## Cost

Revoking an operator's token takes a change to every node's configuration as well.
