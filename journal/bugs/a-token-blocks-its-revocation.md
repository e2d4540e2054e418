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
Only the first is sure to fail without the fix. On two cores the second passed four times in four with it taken out.

## Cost
None that we measured.
