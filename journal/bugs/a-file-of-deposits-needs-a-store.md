# A file of deposits to new accounts needed a store

**Mended.** Nothing was sent. `88e2db18` has this.

## How it showed
An independent test paid a file with numbers for ids, waited until that was evicted, and took the stores away. A new file was refused, although the same deposit was accepted singly.

## Cause
All such files shared one rota for ever, and each new mark had to be sought in its evicted volumes.

## Fix
[That rota is gone](../names-in-files.md). A batch has its own, and [so has an account](files-shared-no-turn.md). A store is still needed to use either again after `keep_local`, and to compare an id that is not text with an old account's statement.

## Test
`TestAFileOfDepositsToNewAccountsNeedsNoStore`.
