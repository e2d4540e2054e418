# An interrupted file of daily payments is refused

**Mended.** Nothing was paid wrongly.

## How it showed
An independent test of files paid one account 1000 a day, under the ids `01.01.2027` to `28.02.2027`. In one run, the whole file was paid.
Once January alone was paid, the command exited 1, and said that `01.02.2027` may repeat `02.01.2027`.

## Cause
Since [an earlier fix](other-lines-hide-a-joined-copy.md), a file's paid lines are held against its new ones. `mayBeReformatted` takes two ids with the same parts for a date whose day and month have changed places.

## Fix
[The total](../repeats-in-files.md) catches a joined copy, so a file's lines are no longer held against each other.

## Test
`TestAnUntouchedFileCanBeFinishedAfterAnyInterruption`, which tries every set of paid lines.

## Cost
February in a file of its own needs `--others`.
