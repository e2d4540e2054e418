# A revoked token read from a node that had been paused

**Mended.** After `token revoke` had succeeded, a node that had missed it answered the token's local reads as it came back, even for bets that were placed since. It served the feed and backups too.
A node that [cannot know better](a-revoked-token-still-reads.md) is another matter.

## How it showed
We looked into what [the fix for reads that are passed on](a-revoked-token-reads-through-a-frozen-node.md) had left. A node is paused, a token is revoked, and a bet is placed.
As it woke, the node showed the token its markets, and in the simulator that later bet. The feed was found by reading, and shown at the gateway alone.

## Cause
Only writes asked for the lease on the tokens, since local reads are to outlast a cut. But a node that is back in touch is not cut off, and a shard's entries may reach it before the registry does.
A fetch for the feed names no token, so no other node judged it.

## Fix
- A replica whose node has no lease on its tokens answers a local read only if it is cut off: it hears no owner, no majority, and nobody who hears one. Silence counts only while the node is awake.
- A feed or a backup gets records only under the lease, and its first only once that has been renewed. So one that opens at a node which was frozen with its clocks gets none.
  A node that is cut off [is excepted](the-feed-waits-for-the-tokens.md) here too.

## Test
`TestANodeThatWasPausedShowsARevokedTokenNothing`, on real processes. `TestANodeThatIsBackInTouchAnswersNoLocalReadForARevokedToken` and the three after it, in `internal/lab/sim`.
`TestNoFeedOrBackupIsServedByANodeThatMayHaveMissedARevocation`, in `internal/server/gateway`.

## Cost
A node that has been away for 3 s answers local reads with `unavailable` until its lease is renewed, which takes a round trip, or until it finds that it is cut off.
One that hears the others but is not heard, or whose links are over 3 s late, does so for as long as that lasts. The rule for local reads needs protocol 9.

A feed or a backup waits for a renewal before its first records. It gets none wherever a local read is refused in this way. Nothing that nodes send or store has changed.
