# A region that could not receive blocked its own failover

**Mended.** With South deaf and one other node slow, South's shards took no bets for as long as that lasted.

## How it showed
In the simulator and on real processes. With South dead, the same shards moved in half a second.

## Cause
A replica leaves slow voters out of its poll if the rest are enough. It counted the deaf replicas among the rest, because their reports still arrived. Nobody then saw a majority, and nobody stood.

## Fix
A replica that hears neither us nor a majority is not polled, and only those in touch count as enough (`core/shard/outlook.go`). A poll only decides who stands, so no model changes.

## Test
`TestADeafRegionDoesNotBlockTheElection`.

## Cost
None that we know of.
