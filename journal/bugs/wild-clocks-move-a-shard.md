# Beside two wild clocks, a shard changes owners again and again

**Open.** A shard had six elections in 11 s, where the simulator allows five, and went for about 2 s without an owner in a region.

## How it showed

In one fresh seed of about 100,000, with three witnesses and a lease of 200 ms, the clocks of one node in each region went wrong for good.

## Cause

Not fully traced. Nodes with sound clocks stepped aside as slow, one after another. Two witnesses were then elected in turn, and each stepped down for a full replica that did not stand.

## Fix

None yet.

## Test

`TestAShardRestsBesideTwoWildClocks`, which is expected to fail. It replays that seed, so a change of timing may hide it.

## Cost

No bet is lost, and bets resumed within 10 s.
