# A damaged file of payments paid the wrong money

**Mended.** A stray comma, a bare quote, a short line or a `market` column changed what was paid, and the command exited 0.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed

An independent test of the back office found it. `ana,win-1,1,250,` paid 1. A file that was cut off paid 25 for 2500. Two ditto marks made one note of the lines between them.
A file for two markets, run once for each, paid everybody twice.

## Cause

The reader forgave too much. It dropped empty fields before it counted them, asked only that a line reached `amount`, took any line that did not parse for a title, and looked at no other column.

## Fix

A row has the header's fields. Empty ones at the end are forgiven only where the last named column is never empty, since a shift would show there.
A quoted field may not hold lines that look like rows, and nor may a title. A `market`, `kind` or `outcome` column must agree with the command.

A cut at the end of a line, or inside an amount that ends the file, leaves a valid file. We thought of demanding a last line end, but many ordinary files have none. `--total` catches both cuts.

## Test

`TestADamagedFilePaysWhatTheCleanOneDoesOrNothing` and `TestALineThatCallsItselfSomethingElseIsNotPaid`. The first, which is seeded, caught several mistakes in this fix:
rows with a two-line note in a middle column still passed for a title, a bare quote beside such a note still joined rows, and a clean file with such a note and numbers for names was refused.

## Cost

A line that leaves out its empty last cell is now refused. Two mistakes that cancel, such as a missing cell and a stray comma on one line, show only in the total.
