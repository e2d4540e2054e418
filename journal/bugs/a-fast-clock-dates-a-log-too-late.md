# An owner's fast clock makes a shard's verified time too late

**Open.** `recover` and `salvage` say that their times are by the owners' clocks.

## How it showed
It was left when times that a market only repeats were no longer counted.

## Cause
A log has no time but its owner's. One that is later than the command's own clock is passed over, but one that has come by then looks true.

## Fix
None from the log alone: it is the same, byte for byte, as that of a right clock at the later time. Each entry would have to carry a time that a majority had agreed to, which is a new format and was not built.

## Test
`TestAFastClockDatesNoShardAfterABetThatItLacks`, which is expected to fail.

## Cost
An operator who compares records only from that time on misses some lost bets.
