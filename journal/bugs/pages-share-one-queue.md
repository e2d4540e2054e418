# One token's pages held up another's

**Mended.** A token that flooded a shard with reads of pages had other tokens' pages delayed or refused there.

## How it showed
With 240 long pages in flight, another token's small page [took 2 s](../hostile-clients.md#what-is-not-bounded). With over 1,024, it got `resource_exhausted`.

## Cause
A replica had one queue for pages (`shard/lookups.go`), which did not tell tokens apart. Nor did its queues for old keys.

## Fix
Each of those is now a queue for each token, served in turn (`shard/fairqueue.go`). Together they have the bound that the one had. When that is reached, the token with the most calls waiting loses its newest.

Tokens are told apart by 16 bits of their hashes, as in the rule for load, so one pair in 65,536 shares a queue. So do all the writes that an owner looks up for its waiting or forwarded calls, which that rule has admitted already.

## Test
`TestOneTokensPagesLeaveRoomForAnothers`, `TestTokensThatAllFloodShareAQueueEqually`.

## Cost
A call that is waiting can now be refused, as undecided, to make room for another token's.
