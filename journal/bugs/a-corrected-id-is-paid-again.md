# A corrected id was paid again in its own batch

**Mended.** No release has this. It came with [the rule for names](../names-in-files.md), and each run exited 0.

## How it showed
An independent test of that change ran a file of deposits, and then a copy with a cut or mistyped id put right. It also had LibreOffice Calc respell `1234e005`, `SEP-10234` and `RM100`, and gave a time that `88e2db18` had paid another format.

## Cause
We had deleted the batches' records, so everything rested on a list of the forms that a value can have. No such list is whole, and none covers a person's edit.

## Fix
Batches record their keys again, in the old form. The list of dates and times is gone: a name with a digit is a value unless it has a word or a shape that no value has.
We then had Calc save 30,000 random names that passed for text, in three locales, which added longer exponents and a weekday after a date.
`RM100` cannot be told from a reference, so it is paid, and a later `100` is held against it.

## Test
`TestACopyInItsBatchPaysNothingTwiceWhateverItsSpellingAndOrder`, `TestABatchStopsOnlyAFileThatLeavesOutItsDepositsToTheSameAccounts`, `TestNoNameThatCalcRespeltPassesForText` and `TestAPaidLineIsRefusedUnderAnyValue`.

## Cost
One record for six lines, and the mark for ids such as `2027-03-12-2`.
