# One token's pages hold up another's

**Open.** A token that floods a shard with reads of pages has other tokens' pages delayed or refused there. Bets, resolves, suspensions and its own revocation still get through.

## How it showed
With 240 long pages in flight, another token's small page [took 2 s](../hostile-clients.md#what-is-not-bounded). With over 1,024, it gets `resource_exhausted`.

## Cause
A replica has one queue for pages (`shard/lookups.go`), which does not tell tokens apart.

## Fix
None yet. It takes a queue for each token, served in turn. Until then, [revoke the token](a-token-blocks-its-revocation.md).

## Test
`TestOneTokensPagesLeaveRoomForAnothers`, which is expected to fail.

## Cost
None yet.
