# A long file takes only 64 accounts' turns

**Open.** A file with `#007` and a few of its lines with `7` can both be paid, if they run at the same moment in different batches, each under its own total. `88e2db18` does not have this.

## How it showed
We worked it out from [the fix](files-shared-no-turn.md), and wrote its test.

## Cause
A file takes the turns of the 64 accounts whose hashes are least. A whole copy takes the same ones. An excerpt of a tenth of a long file shares none about once in 1,000 times, and a single line mostly shares none.

## Fix
None yet. A turn for every account would treble a file's writes, and one for all [needs a store](a-file-of-deposits-needs-a-store.md) unless the ledger keeps that market resident.

## Test
`TestAFewLinesOfACopyInAnotherBatchThatOvertakeALongFileAreSeen`, which is expected to fail.
