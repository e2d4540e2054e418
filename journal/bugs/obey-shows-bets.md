# The steps of a salvage showed every bet to a revoked token, and to the operator's

**Mended.** Nothing recorded a read of a store.

## How it showed
Two independent tests of roles called `Obey` by hand. A revoked admin token read the log and the store through a node that had been cut off for a minute. The operator's token read the store through any node.

## Cause
`Obey` was judged as one method, by the tokens on the node's own disk, though some of its steps return entries.

## Fix
Each step is judged by what it can do, and one that is not listed counts as showing bets. A node that cannot renew its lease on the tokens stops or reads for an admin only if that also shows a token from its configuration.
The operator's role reads only from a node that it has stopped, and that goes in `actions`. Every reader is logged.

A node that is cut off cannot tell that from being the last one left, so something must let a salvage in. Both tokens together still do, even if they were revoked beyond the cut. [One alone no longer does](one-token-stops-a-lone-node.md).

## Test
`TestEveryCallByEveryHolderAtANodeInEveryState`, in `test/e2e`.

## Cost
A salvage needs the operator's token beside its cluster file.
