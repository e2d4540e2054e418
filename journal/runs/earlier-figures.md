# Earlier figures from one machine

2027-01-04. A record, and no decision. [Today's figures](../../docs/performance.md) differ, but some experiments were run only here:
reads, TLS, an operator's changes, a long history of open markets, and etcd.

All of these predate the 200 ms lease (`f7e1764`) and [fewer wake-ups](../wake-ups.md). So their recoveries are longer than today's, their medians
about 7 ms shorter, and their CPU at the peak twice as much. [The timing at `e97b924`](../overload.md#the-last-timing) lies between the two.

The machine was one 32-core AMD EPYC VM, and every run was open loop and audited. A figure is from one run unless it says otherwise.
One with no commit beside it is from `bb55f4b` to `54adf3e`, when nodes shared all cores.

## The peak

| At `387c2bf` | p50 | p99 | p99.9 |
| --- | ---: | ---: | ---: |
| `peak`, ten minutes, 36 million bets | 40.1 ms | 44.0 ms | 49.1 ms |
| Of those, the hot market, 25,000 a second | 40.2 ms | 44.3 ms | 49.3 ms |
| The other markets | 40.0 ms | 43.8 ms | 48.8 ms |
| Bets that enter away from their owner | 40.4 ms | 44.6 ms | 50.4 ms |
| `reads`: all bets, beside 100,000 reads a second, for a minute | 41.0 ms | 44.9 ms | 48.2 ms |

In the ten minutes no shard changed owner and the witness never stood in. The slowest bet took 98 ms, and three seconds of the
600 had a p99.9 over 80 ms. The nodes spent 135 CPU seconds on a million bets, and the largest held 447 MB.

`b146d87`, timed alternately with that commit for 30 s three times, had a p99.9 of 47.1, 46.0 and 45.4 ms, against
49.6, 45.8 and 45.9.

The disk is in every answer. One of our machines has a disk that [freezes for 25 ms every ten seconds](../the-tail-at-the-peak.md),
and an earlier commit's p99.9 was 68 ms there. This run shows no such beat, so not all of the gain since then is the code's.

Two comparisons, each timed alternately three times at `8fe2251`, with the range of the three:

| | p50, ms | p99.9, ms | CPU seconds a million bets |
| --- | ---: | ---: | ---: |
| The [baseline](baseline.md#against-the-final-code), for 15 s | 76.1 to 77.4 | 170 to 208 | 190 to 205 |
| `8fe2251` | 40.0 to 40.2 | 45.6 to 46.7 | 134 |
| Plain, for 20 s | 40.2 to 40.4 | 46.8 to 53.0 | 135 to 138 |
| With [TLS for clients, the console, metrics and a following export](../security.md#with-everything-on) | 40.3 to 40.6 | 47.0 to 48.3 | 137 to 139 |

## Failures at the peak

| At `b146d87` | Recovery | Markets that stay: p99 in the worst second | All markets, after the return | Every copy again |
| --- | ---: | ---: | ---: | ---: |
| `region-loss`, with 40,000 retries a second: worst of ten | 0.69 s | 185 ms | 169 ms | 2.6 s |
| `node-loss` | 0.57 s | 107 ms | 128 ms | 1.2 s |
| `node-wipe` | 0.60 s | 112 ms | 124 ms | 1.7 s |
| `witness-loss` | 0.06 s | 64 ms | 67 ms | 0.4 s |

An operator's [changes](../../docs/changes.md), at the same commit and load, had a p99.9 over all bets of 123 ms (`rolling-restart`),
100 ms (`resize`) and 161 ms (`region-empty`).

The witness handled 772 messages to move 2,000 markets, and 766 for 200,000 (`handover`). A wiped region with 21 million bets
of history caught up at 448,000 a second, and from its return on, no second's p99.9 passed 198 ms (`rebuild`, at `b146d87`).

## More load, and the alternatives

| Two minutes, one copy in each region, at `387c2bf` | p50 | p99.9 | Slowest | CPU seconds a million bets |
| --- | ---: | ---: | ---: | ---: |
| `throughput`: 500,000 bets a second, 25,000 of them on the hot market | 55 ms | 71 ms | 88 ms | 9.7 |
| `one-market`: 250,000 a second on one market | 52 ms | 67 ms | 94 ms | 10.0 |

The comparison below is from `bb55f4b` to `54adf3e`, when 500,000 a second cost Homeward 17 CPU seconds a million. The hot
market takes 42% of the load in it, and was then the limit.

| `ladder`, `postgres`, `etcd` | Homeward | PostgreSQL | etcd |
| --- | ---: | ---: | ---: |
| p50 at 60,000 a second | 40.5 ms | 96 ms (2.4 times) | not reached |
| p99.9 at 60,000 a second | 66 ms | 185 ms (2.8 times) | not reached |
| CPU seconds a million bets, at 60,000 | 143 | 41 | |
| The highest rate tried with p99.9 under 400 ms | 300,000 | 100,000 | 20,000 |
| CPU seconds a million bets, at that rate | 30 | 35 | 287 |
| The next rate tried, which it did not hold | 500,000 | 150,000 | 40,000 |

The runs last 30 s, with one copy in each region. PostgreSQL 15 has a synchronous standby and batching writers, and no
automatic failover. etcd 3.4 has a member in each site. Both take writes in one region, so half of their bets pay a second
round trip; without those, PostgreSQL's p99.9 at 60,000 a second is 152 ms. Neither is charged for TLS or for its writers' CPU.
At low rates Homeward spent more CPU than PostgreSQL, because it traded cores for a shorter wait.

## A long history

| `stored`, one copy in each region, at the peak | Empty | 100 million bets |
| --- | ---: | ---: |
| p99.9 (on two VMs of one kind) | 45.2 ms | 47.6 ms |
| A retry of the oldest bets, p99 | | 3.5 ms |
| Disk, for each copy | | 75 B a bet |
| A restarted node has read back its whole log | | 9.7 s |

| `cold-history`, one copy in each region, on a busy machine | 30 million bets | 300 million bets |
| --- | ---: | ---: |
| Closed markets | 500,000 | 5 million |
| The largest node's memory | 525 to 554 MiB | 647 MiB |
| p99.9 of the peak, with a cold page cache | 84 to 159 ms | 173 ms |
| Beside it, 2,000 retries a second of the oldest bets: p99 | 21 to 50 ms | 34 ms |
| And 20 old pages a second: p99 | 550 ms | 567 ms |

The peak alone had a p99.9 of 133 ms on that machine, so these latencies are upper bounds.
Memory follows the open markets, at about 4.5 bytes for each of their bets, and the collector may double that. A restart
takes about 50 ns for each such bet. [More](../memory-and-history.md).
