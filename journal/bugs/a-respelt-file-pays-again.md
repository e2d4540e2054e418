# A file that a spreadsheet had saved paid again

**Mended.** Once `3-12` had become `12-Mar`, or the account `0042` had become `42`, a paid line was paid a second time.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed

An independent test of the back office found it. It saved paid files in LibreOffice, and ran them again. `4e2`, `007.10` and a time in microseconds got past too.

## Cause

The guard looked up a list of likely spellings, of request ids that were plain numbers.

## Fix

A new line is [held against the payments that the ledger has](../repeats-in-files.md) and the file does not. The list is gone.

## Test

`TestEveryRespeltLineOfAPaidFileIsNamed`, `TestASecondPaymentOfTheSameAmountIsMade` and `TestAFileThatASpreadsheetHasSavedPaysNothingTwice`.

## Cost

A new deposit whose id looks like a number or a date has its account's whole statement read. Some new payments are refused until `--allow-lookalikes` is given.
