# A file of deposits to new accounts can need a store

**Open.** It does from `keep_local` after the first file with numbers for ids. Nothing is sent. `88e2db18` has this.

## How it showed
An independent test paid a file with numbers for ids, waited until that was evicted, and took the stores away. A new file was refused, although the same deposit was accepted singly.

## Cause
All such files share one rota for ever. Each new mark must be sought in its evicted volumes, and only the newest mark says whether the turn is free.

## Fix
None stands. We had a thin index keep that rota's links, which [broke it after a return to `88e2db18`](going-back-breaks-the-rota.md). That could be tried again behind a format that the older build refuses.

We also gave each account a rota, which needed no store for a new one. That [paid](a-long-file-takes-few-accounts-turns.md) [twice](old-and-new-commands-share-no-turn.md), which is worse, so we undid it. [The other ways that we weighed](../turns-of-files.md#one-rota-for-all-deposits).

## Test
`TestAFileOfDepositsToNewAccountsNeedsNoStore` is expected to fail.
