# `token revoke` succeeded although an empty node would obey the operator's token

**Mended.** That token could stop an empty node, and read the stores through it.

## How it showed
An independent test of access tried the revoked token at a node with an empty disk, while the others were down. The command had exited 0, and said that every node refused it.

## Cause
Such a node can go only by its configuration. It is in the very state of a node that has just been installed, where that token must be able to run `found`.

## Fix
[The node cannot know](../what-a-lone-node-can-know.md), so we had called this beyond fixing. But the command can. `ListTokens` now names all the tokens in the answering node's configuration, and `token revoke` fails until no node has this one.
The revocation is recorded at the first run, as before. A node that is silent, cannot be asked, or runs `f1015449` counts as having the token. Every configuration has some token, so an empty list marks the old release.

The names are not in the status, which every token can see.

## Test
`TestAnEmptyNodeObeysNoRevokedOperator` and `TestANodeThatDoesNotSayCountsAsHavingAnOperatorsToken`.

## Cost
Revoking an operator's token takes a rolling restart, and a second run. A configuration that is put back later, or a new machine that is installed from an old copy, has the token again: nothing can know of those.
