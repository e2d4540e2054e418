# A revoked token read from other nodes through one that had been frozen

**Mended.** After `token revoke` had succeeded, a node that had missed it fetched bets for the token from nodes that knew better. What it has in its own replicas [it may still show](a-revoked-token-still-reads.md).

## How it showed
We looked into what [the fix for writes](stopped-clocks-keep-a-token.md) had left. In the simulator the witness is frozen with its clocks, a token is revoked, and a bet is placed.
As the witness woke, the token was answered for an owner read, a local read, a lookup of that bet, and a resolve of it.

## Cause
Only a write named its token, and only an owner that was about to make a record judged it. Any replica answered a read, or a write whose key had a record.

## Fix
Every call names its token. A replica that knows it to be revoked shows it nothing, and answers `unavailable`, as an owner does for a write.
A revocation already waits until every shard has an owner that knows of it, so no owner read gets past one that has succeeded.

## Test
`TestAFrozenNodeFetchesNothingForARevokedToken`, in `internal/lab/sim`. `TestEachReadNamesItsBearerToo`, in `internal/server/gateway`.

## Cost
A read is 8 bytes longer between nodes, once protocol 9 is in force. Every build of that version can read it, though the earlier ones do not judge it. No read waits for anything more.
After a recovery, or [512 revocations](an-owner-forgets-a-revoked-token.md), a token that is too new for the replica gets `unavailable` until the registry arrives, as its writes do.
