# A file that joined an original and its reformatted copy paid twice

**Mended.** `7.12` was paid again as `7.1`, and `2027-03-12T10:00:00` as `20270312`.
A required total and `--others` [have since replaced](../repeats-in-files.md) the rules below that compare spellings, with their tests and `--allow-lookalikes`.

## How it showed
It was the known cost of [an earlier fix](untouched-files-are-refused.md). An independent test had also seen a new time refused, because only it had a fraction of a second.

## Cause
Within a file, two names counted as one only if we could list the change: a default rounding, or a date with the same parts.

## Fix
The file's own shape now decides, as [the decision](../repeats-in-files.md#two-lines-of-one-file) says. Two ISO times are compared as times.

## Test
`TestAFileJoinedToItsReformattedCopyPaysNothing`, `TestOneRoundedLineBesideItsOriginalIsRefused` and `TestTimesAreToldApartWithOrWithoutAFractionOfASecond`.
`TestANumberedBatchIsPaidInAnyOrderAndAfterAnyInterruption` guards the ordinary files.
The tests of spelling have since given way to `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved`, with [a new rule](../names-in-files.md).

## Cost
Two kinds of ordinary file need `--allow-lookalikes`. One pays an account equal amounts under `7.1` and `7.12`, has gaps between those ids, and is unsorted, has a second such pair, or has had only one of them paid.
The other mostly pays equal amounts in pairs, under ids of two forms that both read as values.
