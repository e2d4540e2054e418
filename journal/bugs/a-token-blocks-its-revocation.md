# A token could block its own revocation

**Mended.** A token of any role that kept reading pages made `token revoke`, and every other change to the registry, fail after 10 s.

## How it showed
It read one market of the registry's shard, on one stream, and read every answer. Bets went on, so nothing else looked wrong.

## Cause
Every change to the registry begins by reading its pages. Those shared the clients' queue of 1,024, and the room for essential requests was kept only for writes.

## Fix
The registry's pages are read with the keys of writes, and have the essential room there and among the owner's reads.

## Test
`TestClientsPagesCannotKeepTheRegistryFromBeingRead` (`internal/core/shard`), and `TestATokenThatFloodsPagesCanBeRevoked` (`test/e2e`).
The second also counts the flood's pages that a read of the registry waits for: about 5, and hundreds without the fix.
[A queue for each token](pages-share-one-queue.md) now guards against this too, so the second fails only if both are taken out.

## Cost
None that we measured.
