# A cut file paid 25 for 2500, and `okt-1` was paid again as `01-okt`

**Mended.** The command exited 0.

## How it showed
An independent test cut a file of payouts inside its last amount. Another paid a file, and then the copy that a Dutch spreadsheet would save.

## Cause
`--total` was optional, and nothing else can show such a cut. A paid id counted only if we could read it as a value, and we knew only English months.

## Fix
[The total is required, and payments that the file does not explain stop it](../repeats-in-files.md).

## Test
`TestAFileIsPaidOnlyUnderItsMakersTotal`, `TestAFileThatASpreadsheetHasSavedPaysNothingTwice` and `TestAMarketsUnlistedPayoutsMustBeVouchedForWhateverTheirNames`.

## Cost
Every script that pays from a file must give `--total`, and some must give `--others`.
