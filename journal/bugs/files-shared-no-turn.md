# Files that could pay the same money shared no turn

**Mended.** No release has this. It came with [the rule for names](../names-in-files.md), and each run exited 0.

## How it showed
An independent test of that change paid twice in three ways. A file waited out a loss's halt, and then paid what `books resend` had just put back. `#007` and `7` ran at once under two batches' names.
And on a cluster that had been salvaged, `88e2db18`'s command ran beside the new one.

## Cause
We had left each run one rota, and named it by the generation. But a check is true only while nobody else can pay what it has looked at.

## Fix
`books resend` takes the turn of each market that it pays from. No other command checks, or asks for a turn, during a loss's halt, so none holds that up.
Deposits under ids that are not text took their accounts' turns, [up to 64](a-long-file-takes-few-accounts-turns.md), and now share one rota again.
Rotas have their old names. A run's name has the generation instead, and a run of an earlier one counts as stopped.

## Test
`TestNoFileIsCheckedUntilWhatWasLostIsBack`, `TestOneOfSeveralSpellingsOfAFileIsPaid` and `TestACopyInAnotherBatchThatOvertakesItsOriginalIsSeen`.

## Cost
`cashier` and `funds` may list halts, which a node's status already showed them.
