# One slow node after another

**Open.** At the peak, when one node mends as its neighbour turns slow, the hot market has a p99 of 4 to 9 s, and a bet once waited 11.7 s.

## How it showed
north-1 ran a tenth of the time for 12 s, and then north-2 did, at 60,000 bets a second. Two runs of two.

It has not been played at the peak since [the rule for load was mended](slow-answers-shut-the-window.md). At 12,000 bets a second, on four cores of a busy machine, it missed 400 ms in two runs of two.
In the one that was read, the worst p99 was 2 s, and no bet waited for 10 s.

## Cause
Not traced. The rule for load would have shut the window on such a path, and may have been part of it. In the smaller run, the last shards took 2 s to leave the first slow node, and 6 s to leave the second.

## Fix
None yet.

## Test
`TestOneSlowNodeAfterAnotherAtThePeak`, which is expected to fail. It runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
None yet.
