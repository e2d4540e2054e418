# A page of debts never shrinks for a very thin link

**Open.** With many debts and 3 Mbit/s between the regions, `books check` always says that it cannot tell. `88e2db18` got through, with its smaller pages.

## How it showed
An independent test of [the faster pages](books-check-does-not-scale.md), with 250,000 debts. It failed in two runs of two, and passed at 5 and 10 Mbit/s.

## Cause
A fetch has up to 768 KiB of debts, and a second in which to arrive. One that times out is asked for again at the same size.

## Fix
None was tried. A stream could begin with a quarter of that, and double it only after a fetch that was full and prompt.

## Test
`TestAPageOfDebtsCrossesAVeryThinLink`.

## Cost
The books go unchecked until the link is mended. No verdict is wrong.
