# An interrupted file of daily payments was refused

**Mended.** Nothing is paid wrongly. The command of `2920495c` finishes such a file.

## How it showed
An independent test of files paid one account 1000 a day, under the ids `01.01.2027` to `28.02.2027`. In one run, the whole file was paid.
Once January alone was paid, the command exited 1, and said that `01.02.2027` may repeat `02.01.2027`.

## Cause
Since [an earlier fix](other-lines-hide-a-joined-copy.md), a file's paid lines are held against its new ones. `mayBeReformatted` takes two ids with the same parts for a date whose day and month have changed places.

## Fix
Two such ids differ if all of the account's ids in that form are in step: four or more dates at equal distances or on every working day, or batches that each count from 1, such as `1-2` and `2-1`.
Copies fall between the steps or beyond them, so a file that has them is still refused.

## Test
`TestAFileOfDailyPaymentsCanBeFinishedAfterAnInterruption` and `TestAScheduleIsFinishedAfterAnyInterruption`. `TestAPaidScheduleJoinedToItsSwappedCopyIsRefused` holds the other side.

## Cost
A file of irregular dates is still refused if only one of such a pair is paid, since a joined copy has the same bytes. A copied line that lands exactly on the schedule's next step is paid.
