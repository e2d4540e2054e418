# A short start of a second machine in an outage stops every shard

**Open.** No answer is wrong. It came with [the order of boots](../an-order-of-boots.md): `2920495c` goes on taking bets.

## How it showed
An independent test of replacements killed North in 1+1+1. It then ran a second machine named south-1 for 4 s, which could only dial out. No bet was decided from 6 to 31 s after that was turned off.
Either its disk was empty, or the sound south-1 was paused for 0.6 s meanwhile.

## Cause
[An earlier fix](a-stray-start-stops-every-shard.md) ignores such a boot only while `isStray` holds, in `core/node/boots.go`. That is false for an empty disk, and whenever the sound boot is out of touch.
One heartbeat then makes the extra boot the newest for good. The sound node starts again, and no majority is left to vouch for it.

## Fix
None yet. [Letting no boot become the newest until it hears somebody](../an-order-of-boots.md) cures it, but shards then stalled on thin links, for a reason that we have not traced.

## Test
`TestNoDeafMachineStopsAShardInAnOutage`, which is expected to fail.

## Cost
A cluster that had survived a region's loss takes no bets.
