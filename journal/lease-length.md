# The length of the lease

2027-01-05. This stands. It replaces our choice of 400 ms.

- **Decision:** a lease of 200 ms, renewed every 25. Followers start to seek a successor after 100 ms of silence.
- **The number:** when a region dies at the peak, p99.9 of all bets fell from about 610 ms to between 406 and 443. [A quicker takeover](failover.md) did the rest.
- **Price:** an owner that pauses for over 170 ms may lose its shards, where it could pause for 360. There are twice as many renewals.

## The problem
When an owner dies, its markets wait for one lease, and then for a successor. The brief gives 99.9% of bets 400 ms, so a lease of
400 ms could never fit. But an owner that is silent for a whole lease loses its shards, with nothing wrong but a stall. That costs a failover, and a handover home.

We chose 400 ms when a lease had one length, and an owner stepped down the moment that it ran out. Since then a lease [grows where renewals come late](slow-is-not-dead.md),
a lapsed one can be renewed, and no node counts its own pauses against others. What is left for the setting to bear is a sudden stall of one owner.

## Options
We played each in the simulator, on 2+2+1 with true clocks, at 17 points between two heartbeats. The failover is that of one bet, sent as North dies,
with the first batch already following the grant. The pause is the longest, in steps of 10 ms, that moved nothing at any of those points.

| Lease | Renewed every | Failover | Pause that it bears |
| --- | --- | --- | --- |
| 400 ms | 50 ms | 480 to 528 ms | 360 ms |
| 300 ms | 25 ms | 403 to 428 ms | 270 ms |
| 200 ms | 50 ms | 285 to 332 ms | 150 ms |
| **200 ms** | **25 ms** | **295 to 335 ms** | **170 ms** |
| 150 ms | 25 ms | 256 to 286 ms | 130 ms |

The oldest bet was sent a round trip before the death, and a real node needs 10 to 30 ms for its backlog. So 200 ms is the longest that fits.

At the peak, `drill region-loss` gave a `fault_p999_ms` of 443, 406 and 423 with this change alone (`f7e1764`, a quiet machine of 32 cores).
The 610 ms, and 382 to 395 for a lease of 150 ms, were given to us by a review.

## Why renewals are twice as frequent
Our first plan kept them at 50 ms. Three things were wrong with that.

- **A pause can begin just before a renewal is due.** The owner is then silent for the pause, a period and a tick. A pause of 150 ms would have had no slack at all.
- **The lease grows to twice the wait between confirmed renewals.** That wait is a period and a round trip: 100 ms when the witness makes the majority. So the lease would
  have been over 200 ms whenever a round was at all late.
- **The reports that prepare an election** go at the same rate, and had only two rounds left.

A lease of 400 ms or more is still renewed every 50 ms. The nodes' own heartbeats stay at 50 ms, and a peer still counts as dead only after 200 ms.
We did not time the extra renewals alone. They are about 7,700 more small messages a second in a cluster of 48 shards, which share their frames.

## Decide again if
- Shards move with no fault on your machines. `homeward drill owner-pause` shows what a pause does, and the lease can be [changed one node at a time](../docs/changes.md).
- The regions are further apart. The lease grows by itself, but `homeward dev` starts from four times its longest round trip, and so should you.
