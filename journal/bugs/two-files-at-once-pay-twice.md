# A file and its saved copy that ran at once both paid

**Mended.** Both commands exited 0. Every earlier build that reads such files has this.

## How it showed
An independent test started `account deposit --file` twice at the same moment, with the request id `007` in one file and `7` in the other. The account got both.

## Cause
[A file must explain the ledger's payments](../repeats-in-files.md), but the command checked that before it sent anything, and each payment is decided alone. So two commands could both finish their checks before either paid.

## Fix
[Files take turns](../turns-of-files.md), and a run checks again if another had a turn during its check.

## Test
`TestOneOfSeveralSpellingsOfAFileIsPaid`, and the tests beside it.

## Cost
Two records for each run, and a few round trips. A run that is killed as it pays holds up other files until it is run again.
