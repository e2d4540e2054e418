# The feed waited for the lease on the tokens

**Mended.** Readers got no records, although their node had them. Nothing was lost or repeated, and no release did this.

## How it showed

A tester of [the fix for paused nodes](a-revoked-token-reads-after-a-pause.md) found it, in two ways:

- 32 exports followed with one token, and North was killed. With 150 ms between the regions, at most 4 of them got a record in any 7 s after that.
- North and the witness were dead. An export that was 12 bets behind got none of them from South.

## Cause

Each stream renewed the lease by itself, in one of its token's two turns. The rest waited, were silent for 3 s, and so were left by their clients, who joined the end of the queue.
And a node that is cut off can renew no lease, but the feed had no exception for that, as local reads have.

## Fix

- A node's streams share one renewal at a time, which takes no turn. Each waits for one that began after it asked.
- A node whose replicas are all cut off serves the feed by the tokens that it knows. The test is that of local reads, and is made anew for each page.

## Test

`TestReadersThatAwaitARenewalHoldUpNoOthers`, `TestReadersShareARenewalButNoneThatBeganBeforeTheyAsked` and `TestANodeThatIsCutOffGoesOnWithItsFeed`, in `internal/server/gateway`.
`TestOnlyANodeThatHearsNoMajorityTakesItselfToBeCutOff`, in `internal/lab/sim`.

## Cost

A stream's first records wait for up to two renewals. While a node is cut off, [a token that was revoked beyond the cut](a-revoked-token-still-reads.md) can read the feed there, as it can each market.
