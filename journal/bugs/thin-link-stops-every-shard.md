# A thin link stops every shard

**Open.** With a site dead and about 1 Mbit/s left between the other two, shards can take no bets until the link is mended. At 3 Mbit/s, where all 48 used to stop, they now go on.

## How it showed
North was dead, and South had 3 Mbit/s to the witness. All 48 shards lost their owners, under only 340 bets a second. Four shards under the same load did not stall.

## Cause
Each shard renews its lease every 25 ms, and without an owner each replica asks for reports as often. Those of 48 shards filled the link by themselves, and queued for longer than any lease.

## Fix
In part. While every majority is late, renewals and requests for reports become rarer with the round trip and the number of shards, up to half a second apart (`group.pause`).
Whoever waits for one allows for that. To the protocol this is only a lost message.

On real processes the first case now stalls for about a second, in two runs of two. With the witness dead, 1 Mbit/s between the regions and 8,000 bets a second, 47 shards still stopped for as long as the fault.
That was not traced. Each node's own heartbeats are not slowed, and each shard may still have an append on the way. With eight shards at 1 Mbit/s, two stalled for 11 s.

## Test
`TestManyShardsTakeBetsOverAThinLink` passes. `TestManyShardsTakeBetsOverAVeryThinLink` is expected to fail.

## Cost
While every majority is late, leases grow longer and a silent owner is noticed up to a second later. A node of an earlier release does not allow for the pause, and may report such a shard as having no owner.
With 48 shards and a round trip of 1.4 to 1.6 s, the longest lease no longer covers the pause. It lapses between renewals, and bets wait about 200 ms more. No owner changed in the simulator.
The matrix has two shards, so it never pauses.
