# A file of deposits paid again after its saved copy

**Mended.** The command exited 0. So did `books resend`.

## How it showed
A file with the id `01-okt` was paid, and then its original, with `okt-1`. In the other order, `okt-1` was paid again as `okt-27`.

## Cause
Only a line's spelling could tie it to an earlier deposit, and `okt-1` is plain text in English. So its account's statement was not even read.

## Fix
[The ledger records the keys of each batch](../repeats-in-files.md#batches), and a file must explain its batch's deposits.

## Test
`TestACopyInItsBatchPaysNothingTwiceWhateverItsSpellingAndOrder` and `TestAnOriginalOfPlainTextAndItsCopyThatRunAtOncePayOnce`.
The tests of spelling have since given way to `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved`, with [a new rule](../names-in-files.md).

## Cost
`account deposit --file` needs `--batch`, and the feed has one more record for every six lines.
