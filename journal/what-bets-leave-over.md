# What bets leave over

This stands.

- **Decision:** a replica that lags always gains on the log, and counts as behind until it is level. Clients go round it meanwhile. One judge has all background work give way to a burst, and a turn takes a bounded part of what has arrived.
- **The number:** a region returns into a burst of 125,000 bets a second on one market, and the other dies 6 s later. Bets waited 3.4 s, and now 0.7 s.
- **Price:** a replica may be unused for 2 s longer than before. In a burst a rebuild all but stops, for up to 10 s.

## Catching up in a burst
`drill return-in-burst --rate 54000 --hot-rate 50000 --nodes 2 --shards 2 --markets 2000 --duration 16s --fault-at 1s --outage 18s`, on five cores of a busy machine.

We had expected the catch-up to be too greedy. It was too slow. The returned replicas stayed about 900 entries behind for the whole burst, so the second loss had the witness pass on 4 s of bets.
A follower that was not throttled got one read of 64 KiB at a time, and each read takes a turn. The owner's turns were some 12 ms apart, which makes 5 MB a second, and that is what the market wrote.

| Change | Why |
| --- | --- |
| Reads of 512 KiB, once the path has taken a full window | The rate no longer depends on the owner's turns |
| What a laggard misses meanwhile is not paced | A fixed 32 MiB a second is less than two copies of a market that takes 400,000 bets a second |
| It counts as behind until it applies what is released within 30 ms | 256 entries are about a second. For that last second it took calls, and its owner held appends back from the witness |

With the three together, p99.9 around the second loss went from 3.3 and 3.4 s to 0.67 s (two runs and one, and the host stole up to 9%). We did not time them apart.

On 32 cores we ran `drill big-day --duration 30s --seed 5` three times each, alternately, with those three and the bounded turn. In the first run of the old build the host stole 18%.

| | Before | After |
| --- | --- | --- |
| From the wiped region's start until it votes | 9.3, 2.1 and 2.2 s | 1.4, 1.3 and 1.3 s |
| Until every copy is back | 10.5, 7.1 and 7.3 s | 6.9, 6.9 and 5.5 s |
| The worst second's p99.9: the first burst, with no fault | 1,212, 610 and 476 ms | 942, 855 and 497 ms |
| The burst after the return | 2,183, 451 and 294 ms | 503, 597 and 420 ms |
| The burst during the rebuild | 4,530, 481 and 928 ms | 798, 457 and 465 ms |

So on a quiet machine the tail did not change beyond its spread, and a burst with no fault was as bad as any. An outage of 2.5 s leaves little to catch up.

How far a replica may lag was also 256 entries, which are 130 ms at a million bets a second. It is now half a second of the log, if that is more. That is reasoned, and was not timed.

## Going round a region that catches up
In those runs, 70 to 90% of the slow bets in the first second of a return or a rebuild had entered at the returning region. Its nodes relay each one, which costs the owner's loop a call and an answer.
With the witness standing in that takes about 110 ms, so many are hedged as well. The SDK already sent local reads past such a region, and now sends bets past it too. The lean load's streams do the same.

A real client still has to cross between the regions, which a drill's does not. So it gains only the turns and the hedge, and a drill overstates that by 35 ms.
Having the node refuse would serve every SDK, but would shut out a client that reaches only that region, for as long as a rebuild lasts. We did not build it.

## One judge of what is left over
Only packing gave way, only behind a line, and not if a rebuild waited for it. Now each step of packing, merging, verifying and copying history waits 100 ms longer, and laggards gain at a quarter of the pace.
That holds while the node is short of CPU, and is in a burst or has a line. It lasts for at most 10 s. Mending never gives way, nor do the merges of a shard that has half of the runs that it may.
We have not timed this rule, or the going round, at full scale.

A node that is catching up does not take its own backlog for a burst. Being short of CPU is not enough either. On a machine with no cores to spare that is always so, and a rebuild that is drawn out meets the next burst with half of the cluster.

## A loss just after a cut
`drill loss-after-cut` has the witness pass on what was decided in the cut. At `--scale 0.3 --nodes 2 --shards 2 --markets 2000 --fault-at 1s --outage 14s` its link needs 0.87 s, and the limit is 2.54.
Bets waited 2.5 to 2.8 s: 0.3 for the first election, 1.1 for the log, 0.3 for the second election, 0.2 for the first commit, and up to 1 s for the crowd.

That last part was a mistake. Frames that had waited out the cut arrived behind newer heartbeats, so the path passed for narrow, and the new owner let its crowd in by rounds.
They no longer count. After a cut of 9 s, p99.9 went from 2.46 to 1.68 s, in one run each. After the cut of 21 s it is 2.2 and 2.6 s in two runs, with 5 to 7% of the CPU stolen, so the limit is not met safely.

| Also tried | Result |
| --- | --- |
| Holding bets at a replica that is behind, while no other is better | 3.1 s against 2.8, in one run each. Not kept |
| One window for each peer, in place of the throttle, the ration and the rebuild's window | Not built. The throttle also sizes batches and decides when an owner refuses bets, and dozens of marginal cells of [the matrix](matrix.md) rest on that |

## What should make us decide again
- The second election. A witness steps down for a replica that has its log but is still applying it. A hand-over would save about 0.15 s.
