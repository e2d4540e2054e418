# A file of deposits to new accounts can need a store

**Open.** It does if no file with numbers for ids has run within `keep_local`, or if `88e2db18` has thinned the index of one. Nothing is sent. `88e2db18` needs a store from `keep_local` after the first such file.

## How it showed
An independent test paid a file with numbers for ids, waited until that was evicted, and took the stores away. A new file was refused, although the same deposit was accepted singly.

## Cause
All such files share one rota for ever. Each new mark had to be sought in its evicted volumes, and a replay read whole pages of old marks. Only the newest mark says whether the turn is free, so that must still be read.

## Fix
In part. A thin index keeps that rota's links, and a replay reads no mark from before the last turn. If an older build thins such an index again, it can lose sight of old marks, which no replay needs.

We first gave each account a rota, which needed no store for a new one. That [paid](a-long-file-takes-few-accounts-turns.md) [twice](old-and-new-commands-share-no-turn.md), which is worse, so we undid it. [The other ways that we weighed](../turns-of-files.md#one-rota-for-all-deposits).

## Test
`TestANewMarkOnTheRotaOfDepositsNeedsNoVolume` and `TestAFileOfDepositsNeedsNoStoreForTheTurnsBeforeTheLast` pass. `TestAFileOfDepositsToNewAccountsNeedsNoStore` is expected to fail.
