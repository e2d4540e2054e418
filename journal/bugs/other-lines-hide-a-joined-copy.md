# A copy of a paid line was paid if the file had enough other lines

**Mended.** The command exited 0.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed
An independent test of files paid 100 deposits, and then joined them to their reformatted copies and 200 new lines. All 100 were paid again. It also saw `12001` paid again as `12.001`,
and two ordinary files refused: one with the ids `1`, `1.1` and `1.2`, and one with times that end in `58.250Z` and `59Z`.

## Cause
A payment in the ledger was not held against the new lines if the file listed it too. Only [the rules for two lines of a file](../repeats-in-files.md#two-lines-of-one-file) were left, and they needed most of the file to be pairs.
Two times counted as one if they were under a second apart, although no rounding makes 59 of 58.25.

## Fix
A paid line is held against the new ones as any payment in the ledger is, unless the two are shown to differ. `20270312`, `12.001` and an ISO time without seconds are read by value, so they are caught on a first run too.
A time must be the other cut or rounded. An id may stand beside a run of its numbered parts, unless it is new and the part is paid.

## Test
`TestACopyOfAPaidLineIsRefusedWhateverElseTheFileHas` and `TestIdsThatOnlyStandCloseArePaid`.

## Cost
An interrupted file may need `--allow-lookalikes` to finish, if it pays one account equal amounts under ids of two forms that both read as values.
So may [a file of dates](a-file-of-dates-cannot-be-finished.md), and [a long one is slow to check](a-half-paid-file-is-checked-pair-by-pair.md). [A copy that keeps its ISO date](a-joined-copy-keeps-its-iso-date.md) was still paid.
