# An export dropped what it had no column for, and exited 0

**Mended.** In a CSV that `f1015449` had begun, a limit of 0, one of 5,000 and a lifted one were the same row. Exclusions lacked their ends, and reversals their payouts.

## How it showed
An independent test of upgrades carried such a file on with the newer program.

## Cause
A file keeps the columns that it began with, and each row was cut to those. One check stopped at a new kind of record, in the oldest files alone. Likewise a program that is older than its nodes wrote a record without the fields that it did not know.

## Fix
A row that has a value in a column which its file lacks stops the export, which prints how to go on in a new file. That replaces the check on kinds. A record, entry or halt with an unknown field stops every kind of export, until its program is upgraded.

## Test
`TestAnOldFileStopsBeforeALimitADateOrAReversalThatItCannotHold`, `TestAFileThatAnOlderBuildBeganGainsNoColumnsAndDropsNoValue` and `TestAnExportStopsBeforeAFieldOfANewerNode`. `TestEveryFieldOfTheSchemaHasAColumn` fails for the next field that is added without one.

## Cost
A CSV from `ccb1f64` or earlier stops at the first bet with a `ref` or a `notAfter`.
