# A shard went home over a thin link, and stalled for 10 s

**Mended.** With the witness dead and 1 Mbit/s between the regions, a shard that was taking bets moved to the node that placement prefers, and then took none for over 10 s.

## How it showed
`thin-regions-without-the-witness`, in [the check from outside](../../test/promises), stalled a shard for 10.05 s in one run and for 10.6 s in another. Its longest stall is usually 4 to 5 s.

## Cause
We traced the second. All 48 shards lost their leases as the link turned thin, and some were then won by a neighbour of their first choice. That is the usual 4 s.
Nine seconds into the fault, eleven of them were handed back. The rule against that asked whether the path was blocked at that instant, and a throttled path is often clear for a moment.

A new owner takes no bet until the other region has its whole log, and its throttles start from nothing. This one lacked 20 entries at one replica there and 60 at the other.
Among 47 shards that kept the queue full, it sent one to three in each half second.

## Fix
No shard goes home while every majority needs a **narrow** path, which it stays for 5 s after its queue has gone.

## Test
`TestNoShardGoesHomeWhileItDependsOnAThinLink`. On real processes, the scenario's longest stall was 3.8, 5.1 and 5.3 s in three runs.

## Cost
A shard goes home up to 5 s later. An owner that dies behind such a link still leaves its successor that catch-up: see [the pairs that miss](pairs-miss-the-limits.md).
