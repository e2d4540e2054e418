# A node that was given up can still bring back a revoked token

**Open.** A node that returns with [a copy of the registry that was given up](a-given-up-registry-returns.md) takes the tokens in it, and its next change writes them into the log.

## How it showed
In the simulator, each region goes on without the other, and a token is revoked in North. One node of South returns for a second, and then both do.
Ten seconds later both still take the token. After a change through one of them, every node does. Until this is mended, run `token list` after such a node has returned.

## Cause
A node drops its copy only while the owner's epoch is below that copy's. After that it cannot tell the copy from one that a recovery kept, so it counts as current, and is restored.
Only a note replaces it then. But each peer writes just one for a copy, and that may have come while the owner's epoch was too low.

## Fix
None yet. The log should say which copy a recovery kept, so that a node can drop any other.

## Test
`TestARivalRegistryThatReturnsTwiceBringsBackNoToken`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
