# A loss can take a batch's keys

**Open.** A file of deposits is paid, a loss follows, and a copy with a corrected text id pays that line again, with exit 0. `88e2db18` has this.

## How it showed
It is what [the rule for names](../names-in-files.md) leaves of [a respelt copy after a salvage](a-salvage-lets-a-respelt-file-pay-twice.md).

## Cause
A batch's keys are in another shard than its deposits, and a salvage cuts each shard at its own point. `books resend` does not know a line's batch.
By reading only, there is a second way. If the halt is ended by hand, a file is checked during the hold, and its deposits are decided after those that are put back. A cashier cannot see the hold.

## Fix
None yet. A deposit's own entry would have to name its batch.

## Test
`TestACorrectedIdIsRefusedAfterALossOfItsBatch`, which is expected to fail.
