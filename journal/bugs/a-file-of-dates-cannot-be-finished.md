# An interrupted file of daily payments is refused

**Open.** Nothing is paid wrongly. The command of `2920495c` finishes such a file.

## How it showed
An independent test of files paid one account 1000 a day, under the ids `01.01.2027` to `28.02.2027`. In one run, the whole file was paid.
Once January alone was paid, the command exited 1, and said that `01.02.2027` may repeat `02.01.2027`.

## Cause
Since [an earlier fix](other-lines-hide-a-joined-copy.md), a file's paid lines are held against its new ones. `mayBeReformatted` takes two ids with the same parts for a date whose day and month have changed places.

## Fix
None yet. To try: let a file that counts through its days with no gap prove them different, as a numbered batch does. A true copy with day and month swapped must still be refused.

## Test
`TestAFileOfDailyPaymentsCanBeFinishedAfterAnInterruption`, which is expected to fail.

## Cost
The file needs `--allow-lookalikes`, or those lines must be paid singly.
