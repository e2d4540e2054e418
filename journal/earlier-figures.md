# Earlier figures

[Performance](../docs/performance.md) has today's. These are of earlier builds, and many have not been measured again.
Those from "Failures at the peak" to "Separate machines" mostly predate the 200 ms lease (`f7e1764`), so their recoveries are longer than today's.

Unless said, the machine is one 32-core AMD EPYC VM, running 3+3+1 nodes, the relay and the load, and a figure is from one run.
One with no commit beside it is from `bb55f4b` to `54adf3e`, when nodes shared all cores.

## The peak

| Timed alternately | At `3028aef1`, with `--not-after 5s` | At `ccb1f64`, with no deadlines |
| --- | --- | --- |
| `homeward drill peak --duration 12s`: p50, ms | 42.1, 41.8, 41.9 | 48.5, 47.6, 47.6 |
| p99.9, ms | 56.2, 55.7, 52.0 | 74.0, 59.0, 58.3 |
| CPU seconds a million bets | 67, 59, 60 | 87, 73, 74 |
| An idle `homeward dev`: cores for its seven nodes | 0.56, 0.50, 0.49 | 1.02, 0.93, 0.97 |

| One run each, at `3028aef1` | p50 | p99.9 | CPU seconds a million bets |
| --- | ---: | ---: | ---: |
| The same peak for 45 s | 42.0 ms | 54 ms | 64 |
| With `--shards 24`, as older clusters have, for 5 s on 6,000 markets | 44.3 ms | 55 ms | 56 |
| 500,000 a second with one copy in each region, for 5 s on 20,000 markets | 48.8 ms | 75 ms | 11.3 |
| That at `ccb1f64` | 55.5 ms | 89 ms | 13.2 |

The disk is in every answer. One of our machines has a disk that [freezes for 25 ms every ten seconds](the-tail-at-the-peak.md),
and an earlier commit's p99.9 was 68 ms there.

On earlier commits, 100,000 reads a second added 1 ms to the median, and [TLS for clients, the console, metrics and a following export](security.md#with-everything-on) added nothing measurable.

## The big day

**One machine of 32 cores does not carry [the big day](../docs/testing.md#the-big-day).** It has not run on separate machines.
These are whole runs of `homeward drill big-day --seed 1 --scale X` at `72377588`, one each. Eleven nodes, the relay and the load share all cores.
Every check of the audit passed in each. We first wrote to 55 GB of the new VM's memory, since the first touch of a page is slow there.

| | Goal | Scale 1 | 0.4 | 0.3 | 0.2 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Bets a second, and in a burst | | 100,000; 250,000 | 40,000; 100,000 | 30,000; 75,000 | 20,000; 50,000 |
| Before the first burst: p50 and p99.9, ms | | 53; 128 | 47; 72 | 50; 70 | 45; 62 |
| p99.9 in the worst 10 s that met no fault | 150 ms, or 250 in a burst or a rebuild | **77 s** | **175 ms**, with no burst | 192 ms | 193 ms |
| p99.9 around the first loss | 400 ms | **118 s** | 356 ms | 373 ms | 352 ms |
| Around the second | 1 s | **117 s**, and after the bursts | **2.2 s** | 516 ms | 399 ms |
| The slowest close of a hot market | 400 ms | 326 ms | 10 ms | 3 ms | 6 ms |
| Of any market | 400 ms | **5.1 s** | 271 ms | 273 ms | 270 ms |
| Cores: the nodes, the load and the relay | | 16.1; 7.3; 1.6 | 12.6; 3.3; 2.7 | 11.8; 2.7; 2.7 | 10.2; 1.9; 2.7 |
| Seconds that the VM's cores waited for its host, in all | | 6 | 56 | 103 | 13 |

At scale 1 two thirds of the bets were rejected, and the load itself ran 7.6 s late at the median. The host's share may have lengthened the tails at 0.4 and 0.3.
Scale 0.3 is the largest that kept these limits. It missed another: after a loss, the markets that stayed had a p99 of **273 ms** in their worst second, against 250. Scale 0.2 missed none.

In a burst the nodes' garbage collector is the first limit. At scale 0.6, `GOGC=400` took a short burst's p99.9 from 2.6 s to 146 ms, in one run each.
It lets a heap grow to five times what is live, and not twice, and the bounds on memory were not tested with it. [The journal](big-day.md#at-full-scale) says where the cores go.

## Failures at the peak

| At `b146d87` | Recovery | Markets that stay: p99 in the worst second | All markets, after the return | Every copy again |
| --- | ---: | ---: | ---: | ---: |
| `region-loss`, with 40,000 retries a second: worst of ten | 0.69 s | 185 ms | 169 ms | 2.6 s |
| `node-loss` | 0.57 s | 107 ms | 128 ms | 1.2 s |
| `node-wipe` | 0.60 s | 112 ms | 124 ms | 1.7 s |
| `witness-loss` | 0.06 s | 64 ms | 67 ms | 0.4 s |

An operator's [changes](../docs/changes.md), at the same commit and load, had a p99.9 over all bets of 123 ms (`rolling-restart`),
100 ms (`resize`) and 161 ms (`region-empty`).

![Latency through the loss of a region](failover.png)

The witness handled 772 messages to move 2,000 markets, and 766 for 200,000 (`handover`). A wiped region with 21 million bets
of history caught up at 448,000 a second, and from its return on, no second's p99.9 passed 198 ms (`rebuild`, at `b146d87`).

## More load, and the alternatives

| Two minutes, one copy in each region, at `387c2bf` | p50 | p99.9 | Slowest | CPU seconds a million bets |
| --- | ---: | ---: | ---: | ---: |
| `throughput`: 500,000 bets a second, 25,000 of them on the hot market | 55 ms | 71 ms | 88 ms | 9.7 |
| `one-market`: 250,000 a second on one market | 52 ms | 67 ms | 94 ms | 10.0 |

The comparison below is older, from `bb55f4b` to `54adf3e`, when 500,000 a second cost Homeward 17 CPU seconds a million. The hot
market takes 42% of the load in it, and was then the limit. We have not repeated it.

![Latency against load](latency-against-load.png)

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
At low rates Homeward spends more CPU than PostgreSQL, because it trades cores for a shorter wait.

### One capped market

A market with `maxLiability` takes 170,000 bets a second from 3 million accounts. In three runs of 25 s on 16 cores, at `7d9f8209`, p50 was 48 or 49 ms and p99.9 was 152, 139 and 175 ms. Those runs had no audit.

```sh
homeward dev --copies 1 --nodes 1   # And in another terminal:
homeward market create north.hot --selections 8 --max-liability 1000000000000
homeward load --rate 170000 --hot-rate 170000 --markets 2 --duration 25s --skip-create --history ""
```

## Overload

    homeward drill overload --cores 4 --rate 300000 --hot-rate 125000 --markets 50000 --fault-at 2s --outage 8s --duration 14s

That offers 900,000 bets a second through the Go SDK, to nodes that share four cores of a VM with 32.

| Three runs | |
| --- | --- |
| Capacity in a closed loop (`surge.capacity_per_s`) | 252,000 to 336,000 a second |
| Decided within 400 ms (`surge.timely_per_s`) | 277,000 to 334,000 a second |
| p99.9 of the wait to be refused (`surge.refused_p999_ms`) | 22 to 101 ms |
| p99.9 of the wait to be told either way (`surge.told_p999_ms`) | 477 to 550 ms |
| Changes of owner | None |

`--times N` makes the surge N times the capacity that the drill measures first. `hot-surge` aims it at one market: in one run, 99.99% of the other markets' bets were in time.
`token-surge` sends it with a second token, and `--protocol json` as a call for each bet. Those two [miss their goals](credits.md#what-is-missed).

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
takes about 50 ns for each such bet. [More](memory-and-history.md).

## Separate machines

On rented VMs at commit `01a112b`, [in full here](speed-on-separate-machines.md#again-with-helpers-and-cheaper-bets).
Their speed varies by up to a factor of two. A rate is the highest that held for 60 s with p99.9 under 400 ms.

| Each region | Witness | Result |
| --- | --- | --- |
| Three 4-core machines | 2 cores | The peak at a p99.9 of 50 ms. A region's power loss is over in 1.0 s. |
| Three 4-core machines | three of 1 core | p99.9 78 ms. A region's loss is over in 1.1 s, and a further machine's in 1.0 s. |
| Three 8-core machines | 4 cores | 2,100,000 bets a second |
| Six | 4 cores | 3,900,000, which is 93% of linear |
| Twelve | 8 cores | 6,400,000, or 76% of linear: in one run of two, unaudited, and after we replaced two slow VMs. |
| Twelve | 8 cores | At 600,000 over 2 million markets, a region's loss is over in 1.2 s. A machine's pause 19 s later held some bets for 1.7 s. |

**The 2,100,000 did not repeat.** On another set of VMs, which lost 9 to 12% of their time to their hosts, the final code (`b146d87`)
had a p99.9 of 15 to 62 s at that rate, with the load machines saturated, and of 1.6 to 1.9 s at 1,800,000 (audited).
`01a112b` missed there too, at 1.0 to 1.5 s. So we blame the machines, but single runs cannot rule out that the code is slower.

## One call for each bet

This is all of a node's CPU for each bet that it takes from a stock client over TLS, and owns. Each figure is the median of three runs of
`go run -C bench ./callcost -homeward ../bin/homeward -cores 0-23 TRIAL`, at `9ba1c03d`, on 32 idle cores. [In full](cost-of-a-call.md).

| Client | Connections | Bets a second | Trial | CPU for a bet | p50 | p99.9 |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| grpc-go | 8 | 40,000 | `grpc:8:40000` | 25 µs | 43 ms | 57 ms |
| grpc-go | 512 | 20,000 | `grpc:512:20000` | 70 µs | 43 ms | 60 ms |
| JSON over HTTP/2 | 8 | 20,000 | `json:8:20000` | 35 µs | 42 ms | 60 ms |
| JSON over HTTP/2 | 512 | 20,000 | `json:512:20000` | 70 µs | 43 ms | 61 ms |
| JSON over HTTP/1.1 | One for each open call | 10,000 | `json-http1:8:10000` | 117 µs | 42 ms | 49 ms |
| *A stream, to compare* | 1 | 20,000 | `stream:1:20000` | 17 µs | 42 ms | 47 ms |

So use HTTP/2, and few connections. A call is this cheap only if its body is at most 1 KiB and not compressed, and it is not gRPC-Web.

With one JSON call for each bet, `homeward drill region-loss --protocol json --strict --duration 16s --fault-at 4s --outage 11s` passed on one machine of 32 cores, in its one run.
Around the loss p99.9 was 336 ms, and markets that stay had a p99 of 202 ms in the worst second.

The next table is from rented VMs, when a call cost several times as much: six nodes of 8 cores in each region, and six load machines.
Each figure is the worse of two audited runs at `ffd0bb0`, with 19 s before the loss and no storm of retries. [In full](stock-clients.md).

| The peak, from | p50 | p99.9 | A region's loss: markets that stay, p99 in the worst second |
| --- | ---: | ---: | ---: |
| *Goal* | | *150 ms* | *250 ms* |
| Go's `net/http`, as JSON | 52 ms | 101 ms | 218 ms |
| grpc-go | 52 ms | 100 ms | 203 ms |

### The manual's figures at `26cef970`

"Now" means that build. Later runs replaced them.

| Timed alternately | Goal | Now, with `--not-after 5s` | `ccb1f64`, with no deadlines |
| --- | --- | --- | --- |
| `homeward drill peak --duration 8s`: p50, ms | 42 | 42.0, 42.0, 41.9 | 47.6, 48.0, 47.4 |
| p99.9, ms | 60 | 54.3, 53.1, 55.9 | 57.4, 58.2, 56.9 |
| The nodes' CPU seconds for a million bets | Half | **64, 66, 59** | 73, 80, 67 |
| An idle `homeward dev`: cores for its seven nodes | A third | **0.48, 0.46** | 0.85, 0.88 |

Most of that CPU is waking threads and passing messages. In one run with `--duration 5m`, p50 was **42.3** ms and p99.9 was 59.4.

The disk is in every answer. One of our machines has a disk that freezes for 25 ms every ten seconds, and that shows in p99.9.

### A region's loss

    homeward drill region-loss --not-after 5s --strict --duration 16s --fault-at 4s --outage 11s

| With 40,000 retries a second | Goal | On streams | With `--protocol json` |
| --- | ---: | ---: | ---: |
| Every market takes bets again after | | 0.38 s | 0.36 s |
| p99.9 around the loss | 350 ms | **366 ms** | 326 ms |
| Markets that stay: p99 in the worst second | 200 ms | 179 ms | 198 ms |

### The big day

One machine of 32 cores carries half of the big day, at about its limits. At full scale it carries the rate between bursts, and falls seconds behind in each burst.
The drill then fails, since one bet waited **11.8 s**. No answer was wrong. Where the cores go.

| `homeward drill big-day --seed 1 --scale X` | Goal | Scale 1 | 0.5 |
| --- | ---: | ---: | ---: |
| Bets a second, and in a burst | | 100,000; 250,000 | 50,000; 125,000 |
| The 10 s before the first burst: p50 and p99.9 | | 54 and 98 ms | 46 and 71 ms |
| p99.9 in the worst 10 s with no burst or rebuild | 150 ms | **2.3 s** | **151 ms** |
| With one | 250 ms | **8.8 s** | 155 ms |
| p99.9 around a region's loss | 400 ms | **421 ms** | 358 ms |
| Around its loss in a burst | 1 s | **11.4 s** | 559 ms |
| Markets that stay: p99 in the worst second | 250 ms | **5.7 s** | **257 ms** |
| The slowest close | 400 ms | **914 ms** | 313 ms |
| Bets rejected, as by a close or a deadline | | 12% | 0.2% |
| Cores: eleven nodes, the load and the relay | | 15.4; 7.0; 1.7 | 13.0; 3.6; 2.6 |
| The largest node's memory | | 1,306 MB | 819 MB |

At scale 1 the load itself was late with a quarter of its requests. On a VM whose host took 7 to 11 of its cores, even the rate between bursts was too much.

On separate VMs, four of 8 cores in each region, it missed every limit on time at scale 1, and the longest wait was **46 s**.
At scale 0.4 the three losses kept their limits, and the worst 10 s had a p99.9 of **1.3 s**. Each is one run of five minutes, with packets of 1,500 bytes and 20 million bets of history. No answer was wrong.

### Overload

    homeward drill SCENARIO --cores 4 --markets 20000 --fault-at 2s --outage 6s --duration 11s

The nodes share four cores. The drill finds their capacity in a closed loop, and then offers a multiple of it. No owner changed in these runs.

| Scenario | Capacity, a second | Decided within 400 ms, of that | p99.9 to be refused | Normal again after |
| --- | ---: | ---: | ---: | ---: |
| *Goal for the Go SDK* | | *90%* | *100 ms* | *2 s* |
| `overload --times 3` | 374,000 | 97% | 61 ms | 0.2 s |
| `overload --times 10` | 361,000 | **52%** | **963 ms** | 0.5 s |
| `token-surge --times 3` | 350,000 | 84% | 76 ms | 0 s |
| `overload --times 2 --protocol json` | 114,000 | 65% | 1,223 ms | 0 s |

In three more runs at ten times, **43 to 50%** were in time. Beside one token's surge, **97%** of the other's bets were in time, against a goal of 99%. Beside one market's (`hot-surge`), 99.99% were, on an earlier build, where the comparison with `ccb1f64` is too.

### One market

| With one node in each region | Goal | Measured |
| --- | ---: | --- |
| No `maxLiability` | 450,000 a second | **About 430,000,** so that p99.9 grew to 5.7 s in 12 s. Not audited |
| With one, and 3 million accounts | 170,000 | 170,000. In three runs of 25 s on 16 cores, at `7d9f8209`, p99.9 was 152, 139 and 175 ms. Not audited |

### One call for each bet

Each is the median of three runs of
`go run -C bench ./callcost -homeward ../bin/homeward -cores 0-23 TRIAL`, at `9ba1c03d` and `ccb1f64` in turn. In full.

| Client | Connections | Bets a second | Trial | CPU for a bet | At `ccb1f64` | p50 | p99.9 |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| grpc-go | 8 | 40,000 | `grpc:8:40000` | 25 µs | 186 | 43 ms | 57 ms |
| grpc-go | 512 | 20,000 | `grpc:512:20000` | 70 µs | 218 | 43 ms | 60 ms |
| JSON over HTTP/2 | 8 | 20,000 | `json:8:20000` | 35 µs | 177 | 42 ms | 60 ms |
| JSON over HTTP/2 | 512 | 20,000 | `json:512:20000` | 70 µs | 207 | 43 ms | 61 ms |
| JSON over HTTP/1.1 | One for each open call | 10,000 | `json-http1:8:10000` | 117 µs | | 42 ms | 49 ms |
| *A stream, to compare* | 1 | 20,000 | `stream:1:20000` | 17 µs | 21 | 42 ms | 47 ms |
