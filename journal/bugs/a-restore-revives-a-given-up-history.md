# One rotten piece made a restore take the history that a salvage had given up

**Mended.** Keys that had been aborted were accepted again.

## How it showed
An independent test of restores rotted a salvaged generation's first piece, and gave up what the refusal named. All 20 abandoned bets came back.

## Cause
Only the plan said where the salvage had cut the log, and a restore has no plan. Once the true branch was out of reach, the abandoned one was the best left. Two tests had exceptions for just this.

## Fix
A receipt now says where its generation began. For an older receipt, the restore follows the names of files back from it, damaged or not, and keeps the earlier generation only as far as those prove it. [A missing file was mended later](nothing-shows-where-a-salvage-cut.md).

## Test
`TestADamagedFilesNameShowsWhereAHistoryWasGivenUp` and `TestAnAncestorsReceiptShowsWhereAHistoryWasGivenUp`. `TestAllThatTheSourcesCanSupplyIsKeptOrTheCommandIsRefused` and `TestStoresThatHangForgetAndLie` have lost their exceptions.

## Cost
One optional field in a receipt, which earlier releases ignore. Where only names give proof, a restore may ask to give up some entries that the salvage had kept.
