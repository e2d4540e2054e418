# A region is cut off twice

**Open.** For two seconds after each return of a region that was cut off, markets that stay have a p99 of up to 1.8 s.

## How it showed
North was cut off for 3 s, and 3 s later for 8, at 60,000 bets a second. Two runs of two.

It has not been played at the peak since [the rule for load was mended](slow-answers-shut-the-window.md). At 12,000 bets a second, on four cores of a busy machine, it missed 250 ms in two runs of two.
In the one that was read, p99 was 310 ms.

## Cause
Not traced. A returning region's catch-up competes with new bets. The rule for load may have prolonged that.

## Fix
None yet.

## Test
`TestARegionIsCutOffTwiceAtThePeak`, which is expected to fail. It runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
None yet.
