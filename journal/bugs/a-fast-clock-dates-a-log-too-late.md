# Fast clocks on most voters make a shard's verified time too late

**A limit.** It is narrowed, and the rest has no fix. `recover` and `salvage` give a check that needs no clock.

## How it showed
It was left when times that a market only repeats were no longer counted.

## Cause
A log has only the times that its owners gave it. An owner whose clock was disputed used the middle one of those that it had read. With South dead in 2+2+1, North's two fast clocks then outweighed the witness.
And a command passed over times that had yet to come, but believed those just before them, which the same clock had written.

## Fix
A disputed owner now uses the latest time that most voters' clocks have reached. So a minority of clocks can make an entry late only by the 250 ms, and the message's delay, within which clocks agree.
A log with a time over a minute after the command's own is dated only from before its clock leapt, or not at all.

If most voters' clocks are fast, and that time has come, the remaining disks are the same, byte for byte, as those of a cluster whose clocks were right and which took its bets later.
The two need different answers, so no rule can give both. A receipt is dated by one of the same clocks. Only an S3 server has another, and a cluster need have none.

What does hold is the order: a salvage keeps a prefix of each log. So an operator who compares records backward can stop at one that the shard has, since it has all that were answered before that was sent.

## Test
`TestNoMinorityOfFastClocksDatesARecord` and `TestAClockThatTheLogShowsToBeFastDatesNothing`. `TestAFastClockDatesNoShardAfterABetThatItLacks` is expected to fail.

## Cost
An operator who compares records only from that time on misses some lost bets. With a region dead and the witness's clock slow, records are dated early. A command whose own clock is over a minute slow may say `no record`.
