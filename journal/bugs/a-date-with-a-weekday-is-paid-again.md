# A date with a weekday was paid again

**Mended.** No release has this. A deposit under `2027-03-12-fri` was paid again as `46458`, in another batch or after a loss of its own.

## How it showed
An independent test of files had LibreOffice Calc save such ids as numbers.

## Cause
[The rule for names](../names-in-files.md) took a weekday only after a month's name, so these passed for text.

## Fix
We gave Calc 504 pairings of a weekday with a date or a time, in two locales. It takes one on either side, of a date in digits too. Such names now need the mark, as do the Polish months of `lipca-12`. `sat-12` is still text.
A second test found `fri2027-03-12-10:30am` and `2027-03-12-10:30amfri`, which now need it too.

## Test
`TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved` and `TestANumberIsHeldAgainstTheNamesThatItMayHaveBeen`.
