# A node that was given up can still bring back a revoked token

**Open.** A node that returns with [a copy of the registry that was given up](a-given-up-registry-returns.md) takes the tokens in it until a note reaches it, and a change through it in that moment can write them into the log.

## How it showed
In the simulator, each region goes on without the other, and a token is revoked in North. One node of South returns for a second, and then both do.
Ten seconds later both still took the token. After a change through one of them, every node did. Until this is mended, run `token list` after such a node has returned.

## Cause
A node drops its copy only while the owner's epoch is below that copy's. After that it cannot tell the copy from one that a recovery kept, so it counts as current, and is restored.
Only a note replaces it then. But each peer wrote just one for a copy, and that could come while the owner's epoch was too low.

## Fix
In part: a peer writes another note once the owner has passed the copy. To close the moment that is left, the log should say which copy a recovery kept, so that a node can drop any other.

## Test
`TestARivalRegistryThatReturnsTwiceBringsBackNoToken` passes. `TestANodeWithARivalRegistryTakesNoRevokedTokenAsItReturns`, in `internal/lab/sim`, is expected to fail.

## Cost
For as long as a peer offers such a copy, a node keeps reading the registry from its owner.
