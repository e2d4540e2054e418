# Ordinary references pass for dates

**Open.** Files that `88e2db18` paid are refused. With the `#` that the refusal asks for, the same customer's deposit in the next day's file is refused too, until it is given `--others`. No money moves wrongly.

## How it showed
An independent test of [the rule for names](../names-in-files.md) used random ids of 8 to 16 hexadecimal digits, and of 6 or 8 letters and digits. A file of 1,000 lines nearly always had one such as `64829a55` or `IUN9NLLH`. `SET-00012345` is always refused.

## Cause
`isValue` takes any `a`, `p`, `t` or `z` after a first digit for a time's mark, and any beginning of a month for a date, however many digits stand beside it.
`savedAs` then gives every such name the form `akin`, so each may be a spelling of any other, whatever their amounts and batches.

## Fix
None was tried. To try: count a mark only after digits that could be a time, a month only beside groups short enough for a day or a year, and a word after it only if it could be a weekday.
Hold the narrower rule against a real spreadsheet first, since Calc respells `SEP-10234` and `SEP-1Di`, and a name that wrongly passes for text is paid twice.

## Test
`TestReferencesWithAStrayLetterOrMonthArePaid`, which is expected to fail.
