# A cut after a rise that had come due waited for a clock

**Mended.** While no majority agreed with the owner's clock, such a cut was undecided, although cuts never wait.

## How it showed

An independent reading of the code found it. A limit of 100 has risen to 1,000, with no entry since, and the customer asks for 500.

## Cause

Two functions said whether an entry needs the clock, and neither took the time. So they compared with 100, where the decision compared with 1,000.

## Fix

`Guard.ClockFor` replaces both. It takes the time that the entry would get, and shares the decision's own test for a rise. Without agreement that time is one which a majority has reached, so no rise is taken as due early.

## Test

`TestACutAfterARiseHasComeDueNeedsNoClock`.

## Cost

None.
