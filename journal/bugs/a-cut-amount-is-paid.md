# A cut file paid 25 for 2500, and `okt-1` was paid again as `01-okt`

**Mended.** The command exited 0.

## How it showed
An independent test cut a file of payouts inside its last amount. Another paid a file, and then the copy that a Dutch spreadsheet would save.

## Cause
`--total` was optional, and nothing else can show such a cut. A paid id counted only if we could read it as a value, and we knew only English months.

## Fix
[The total is required, and payments that the file does not explain stop it](../repeats-in-files.md).

A second test then deposited `mei-2027` again as `mei-27`, and `1.234` again as `1234`, in this build and in `f1015449`. A word with a year, and a number with a point before three digits, now count as their saved forms.

## Test
`TestAPaidLineIsRefusedAsAnotherLanguageSavesIt`, `TestAFileIsPaidOnlyUnderItsMakersTotal`, `TestAFileThatASpreadsheetHasSavedPaysNothingTwice` and `TestAMarketsUnlistedPayoutsMustBeVouchedForWhateverTheirNames`.
The tests of spelling have since given way to `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved`, with [a new rule](../names-in-files.md).

## Cost
Every script that pays from a file must give `--total`, and some must give `--others`.
