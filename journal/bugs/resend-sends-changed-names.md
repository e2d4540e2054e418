# Lines were paid under names that a spreadsheet or a cut had changed

**Mended.** Each could move money twice, or to the wrong account, while the command exited 0.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed

An independent test of restores found the first. The others came from reading the code, and from the property test once it also corrected amounts and cut files without a total.

1. `books resend` made a lost deposit under a rounded id, and the wallet's retry made it again. It paid `123` what `00123` had won, and began a second exclusion under `7` for `007`.
2. A line was paid again if its amount was corrected while its account became a date, its time became a number, or its date lost a part.
3. A file with both `007` and `7` for one account paid both.
4. A paid file that was then cut inside its last request id or account paid that line again.
5. `3-10` was refused as a repeat of `3-9`.

## Cause

`books resend` had a weaker copy of the comparison, for money only. The original looked up a changed account only by its number or its amount,
compared no two lines of a file, and counted digits to tell a series.

## Fix

One comparison serves all three commands and every kind of line. It finds names by their value, whatever the amount, and holds a file's lines against each other and against the market's bettors.
`books resend` also refuses a lost line whose name is rounded, or is in a spreadsheet's own form, such as `12-Mar`.

A last name with no line end is refused if it is the start of one that was paid or has a bet, or if it is a request id that stops short of the form of all the others.
We did not refuse every file with no last line end, since many programs write them so. [What no reader can tell](../repeats-in-files.md#what-it-cannot-tell) remains.

## Test

`TestResendRefusesNamesThatASpreadsheetHasChanged`, `TestEveryRespeltLineOfAPaidFileIsNamed`, `TestAFileThatHasALineInTwoSpellingsIsRefused`, `TestAnAccountIsHeldAgainstTheBettors`,
`TestACutCopyOfAPaidFilePaysNothingWithoutATotal`, `TestALastRequestIdThatStopsShortIsRefused` and `TestASeriesMayGrowADigitOrChangeItsMonth`.

## Cost

A file that means both `007` and `7` needs `--allow-lookalikes`. `books resend` reads every market that has a line whose names look like values.
