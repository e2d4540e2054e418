# A file with rounded ids was paid twice, and ordinary ids were refused

**Mended.** The check of a file of payments had four faults. The first two came with `2c5b8ef9`, and were never released.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed

An independent test of files of payments found them.

1. A file's 18-digit ids were rounded before its first run. Retries under the true ids then left 2,000 for deposits of 1,000.
2. A new deposit of an equal amount was refused: `2027-04-01` after `2027-03-31`, or `bonus-12` after `884120`.
3. `3-12,500` was paid, corrected in a spreadsheet to `12-Mar,550`, and paid again.
4. A line was paid although its `market_id` named another market.

## Cause

1. The guard for such files was deleted in favour of the ledger, which has nothing to compare on a first run.
2. Names of one layout had to differ in exactly one number, and any short word before two digits was taken for a month.
3. With different amounts, only plain numbers were compared.
4. Only a column called `market` was read.

## Fix

1. The guard is back, for payouts too.
2. Names of one layout differ unless their numbers could have changed places. `okt-27` can only repeat a date that has 27 in it.
3. A request id that shows the same date is refused, whatever its amount. [Some forms](../repeats-in-files.md#what-it-cannot-tell) still get past.
4. Both columns are checked.

## Test

`TestAFileWhoseLongIdsAreAllRoundedIsRefused`, `TestOrdinaryIdsAreNotTakenForRepeats`, `TestACorrectedAmountUnderARespeltDateIsRefused` and `TestAnotherMarketIsRefusedWhateverItsColumnIsCalled`.

## Cost

A file whose few long ids all truly end in zeros needs `--allow-lookalikes`.
