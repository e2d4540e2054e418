# A slow region

**Open.** At the peak, p99 stayed at 3 to 6 s for as long as a region was slow.

## How it showed
North ran a tenth of the time for 24 s, at 60,000 bets a second. Two runs of two.

It has not been played at the peak since [the rule for load was mended](slow-answers-shut-the-window.md). At 12,000 bets a second, on four cores of a busy machine, one run held 400 ms.
In the other, p99 rose to 5 s until the last shards had left North, which took 5 s, and was then about 200 ms.

## Cause
By reading, the lasting part was the rule for load: the SDK's window for the slow region shut, and a bet that it holds back does not try the other region.
It has not shown since, in four runs at 12,000 and 28,000 bets a second.

The last shards left late for the three reasons of [one slow node after another](slow-node-after-another.md).

## Fix
Two of those are mended. At 28,000 bets a second, in one run each, the worst second's p99 was 1.7 s before and 1.0 s after. From 3 s on, both stayed under 240 ms.
It stays open for the third, and until it has been played at the peak.

## Test
`TestAStarvedNodeDoesNotFightForItsShard` plays a slow region too. `TestAnOwnersOwnStallsDoNotPutOffItsFailover` shows what is left, and is expected to fail.
`TestASlowRegionAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed. It is not marked as expected to fail, because it fails only in some runs.

## Cost
See the other page.
