# A region is cut off twice

**Open.** For two seconds after each return of a region that was cut off, markets that stay have a p99 of up to 1.8 s.

## How it showed
North was cut off for 3 s, and 3 s later for 8, at 60,000 bets a second. Two runs of two.

It has not been played at the peak since [the rule for load was mended](slow-answers-shut-the-window.md). At 12,000 bets a second, on four cores of a busy machine, it missed 250 ms in two runs of two.
In the one that was read, p99 was 310 ms.

## Cause
Not found. A returning region's catch-up competes with new bets. The rule for load may have prolonged that.

On six cores, markets that stay had a p99 of 270 to 290 ms in their worst second, at 12,000 bets a second and at 28,000. So it hardly grew with the load, and the 1.8 s did not show.
While North is cut off, p99 is already 190 ms: a bet that tries North first goes to South after 120 ms. Just after the return, calls that entered in North waited there
for up to 350 ms before they were decided.

| Tried, in one run each | Result |
| --- | --- |
| A replica gets no calls until it is within 16 entries of its owner, instead of 256 | No better: 359 ms against 289. It was dropped |
| `stand_in_after` of 60 ms, in case bets wait for a region that has nearly caught up | 244 ms against 271 after the first return, and no change after the second |
| The same cuts in the simulator, at 200 bets a second | No bet waited 180 ms around a return. Catching up costs it no time, and it has no connections to dial again |

## Fix
None yet.

## Test
`TestARegionIsCutOffTwiceAtThePeak`, which is expected to fail. It runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.
**So no test in CI shows this bug.**

## Cost
None yet.
