# Files that no spreadsheet had touched were refused

**Mended.** Two equal payments to one account, under `202701090010` and `202701090011`, stopped a whole file. No release had this bug.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed

An independent test of the back office ran twelve files that `2920495c` pays. Among their ids were `7.1` beside `7.12`, and `2027-01-09` beside `2027-01-09-2`.

## Cause

[The comparison of a file's own lines](resend-sends-changed-names.md) rounded long numbers and fractions at any digit, and matched the parts of dates in any order.

## Fix

Within a file, numbers are alike only as a cell with no format rounds them. Two dates that both start with the year are compared in order.

## Test

`TestAnUntouchedFileMayPayAnAccountTheSameAmountTwice`.

## Cost

If a cell's format makes `7.1` of `7.12`, a file that joins that copy to its original paid both, until [a later fix](a-joined-file-pays-twice.md).
The same test saw 3,000 deposits to one account, with ids in two ISO forms, take 5 s. We have not worked on that.
