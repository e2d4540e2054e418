# A withdrawal's whole id let rounded deposits be sent

**Mended.** `books resend` exited 0, and the wallet's retries then left 2,000 where 1,000 had been deposited.

## How it showed

An independent test of restores listed two deposits whose ids were rounded to 15 digits, and one withdrawal whose long id was whole.

## Cause

One whole id shows that the lines of its kind were not rounded. They were grouped by the kind of their record, which deposits, withdrawals, exclusions and freezes share.

## Fix

They are grouped by the file's `kind` column.

## Test

`TestResendRefusesNamesThatASpreadsheetHasChanged`.

## Cost

The command keeps each line's kind in memory.
