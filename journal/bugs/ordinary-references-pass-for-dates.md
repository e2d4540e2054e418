# Ordinary references passed for dates

**Mended.** No release has this. Files that `88e2db18` paid were refused. With the `#` that the refusal asked for, the same customer's deposit in the next day's file needed `--others`. No money moved wrongly.

## How it showed
An independent test of [the rule for names](../names-in-files.md) used random ids of 8 to 16 hexadecimal digits, and of 6 or 8 letters and digits. A file of 1,000 lines nearly always had one such as `64829a55` or `IUN9NLLH`. `SET-00012345` was always refused.

## Cause
`isValue` took any `a`, `p`, `t` or `z` after a first digit for a time's mark, any beginning of a month for a date, and any word after that for a weekday.

## Fix
We gave LibreOffice Calc some 14,000 random names with a month or a mark, in six locales. It took no number of over six digits for a year, no lone letter for a mark, and only its own weekdays.
So a lone letter now counts only in a name that has a time of day, a month only if no number has seven digits, and a word after it only if it begins a weekday.
That trial also found dates that had passed for text, such as `dec-144-di` and `07.sep.di`. Those now need the mark.

About one in fifty random ids of 8 hexadecimal digits is still refused, such as `01234567` or `12345e07`. Spreadsheets do respell those.

## Test
`TestReferencesWithAStrayLetterOrMonthArePaid`, `TestRandomReferencesArePaidUnlessTheyAreNumbersOrDates` and `TestNoNameThatCalcRespeltPassesForText`.
