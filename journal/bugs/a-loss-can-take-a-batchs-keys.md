# A loss can take a batch's keys

**Open.** A file of deposits is paid, a loss takes a deposit, and `books resend` puts it back. A copy with a corrected text id then pays that line again, with exit 0.
`88e2db18` has this, and also if the deposit survived.

## How it showed
It is what [the rule for names](../names-in-files.md) leaves of [a respelt copy after a salvage](a-salvage-lets-a-respelt-file-pay-twice.md).

## Cause
A batch's keys were in another shard than its deposits, and a salvage cuts each shard at its own point. `books resend` does not know a line's batch.
By reading only, there was a second way: if the halt was ended by hand, a file was checked during the hold, and its deposits were decided after those that were put back.

## Fix
Each key is also recorded in its account's shard, before the deposit is sent. A loss keeps a beginning of each log, so a deposit that survives has its key. The batch's first market is still written, since `88e2db18` reads no other.
A file whose lines are all paid records its keys too, so running it again gives a lost batch back.
Files of deposits now [wait for the hold](a-file-pays-once-a-resend-has-failed.md), which closes the second way.

### Why the rest stays
Restore a backup from before the file. In one history, the batch `may` paid `crad-1`. In another, a card paid `crad-1`, and `may` has never run.
`books resend` gets the same line in both, and leaves the same ledger. The file with `card-1` in `may` is then a copy in the first and a new payment in the second. So no rule can refuse the one and pay the other.

| Option | Why not |
| --- | --- |
| Refuse both: count what `books resend` listed as part of every batch | For ever after a loss, every file would read every statement, need a store, and need `--others` for those customers |
| The same, for equal amounts and for a week | It refuses a weekly bonus, and pays a corrected amount or a later copy |
| A column `batch` for `books resend` | It rests on the operator, as does running the original again, which records its keys anew |

## Test
`TestADepositThatSurvivesALossKeepsItsBatch` and `TestAFileThatIsRunAgainAfterALossHasItsBatchBack` pass. `TestACorrectedIdIsRefusedAfterALossOfItsBatch` is expected to fail.

## Cost
A batch has twice the records, once protocol 15 is in force. 100,000 deposits to new accounts took 6.2, 7.9 and 7.9 s, against 5.3, 6.2 and 6.4 s with `88e2db18`. The runs were alternated, with one node a region and the command on two cores.
