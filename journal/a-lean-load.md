# A lean load

2027-01-10. It stands. It replaces the senders of [the big day](big-day.md) and of [stock clients](stock-clients.md), and keeps their rules.

- **Decision:** nine tenths of the big day and of `drill one-market`, and every single call of any load, come from one sender that owns its sockets and has no goroutine, timer or allocation of its own for a request. A tenth stays on the Go SDK.
- **The number:** on two cores it offered the whole burst at `--scale 0.35`, 87,500 bets a second with their reads and old keys, in four runs of five. The old load managed 39,000 to 59,000. One market costs it 2.6 µs a bet, where the SDK alone took 8.6.
- **Price:** a second copy of the SDK's routing and hedging, which must follow the first. Its own readers of protobuf and JSON. An answer waits up to a millisecond to be read. [At full scale](#at-full-scale) it takes 3.6 cores, and 5.7 in a burst, against a goal of 3.

## The problem
The load took 10 cores in the big day's burst, and was over 20 ms late with 16 to 37% of its requests. A prototype of a faster bet's path had a p99.9 of 145 to 193 ms
from a throwaway load, and of 1.1 to 6.0 s from the drill's. So the drill could not show a cure. That throwaway load had no faults, hedges, closes or history.

## How it was measured
The machine was a 32-core EPYC VM that others kept at a load average of 60 to 130. A real cluster there took 125 ms or more for a bet even when nearly idle, so
a tenth of the calls were hedged, and nothing could be run at full scale. The load had two cores to itself. There were two targets:

- **A cluster** of 2+2+1 nodes, with the big day at `--scale 0.25` for 8 s: 132,000 requests a second.
- **A sink:** eight real gateways, whose backend accepts everything after 40 ms, or 3 for a local read. It knows no routes, and is never short of credits.

Every figure is CPU time, and all are inflated by the crowd.

## What was tried
| Against the cluster, one run each | Cores: user + system |
| --- | --- |
| The old load | 0.99 + 0.32 |
| The throwaway load, as a yardstick | 0.16 + 0.35, and 0.13 + 0.33 |
| 1. No goroutine or timer for a request, and streams read straight into entries | 0.81 + 0.37, and 0.88 + 0.35 |
| 2. Everything in order in memory, and no messages for a single bet | 0.71 + 0.34, and 0.64 + 0.40 |

**The first version gained a tenth, and we had expected two thirds.** Its profile was flat, and its top lines were the first touch of a request, of a tag's place and of a map. Free lists had
shuffled all of those, and a request leaves the cache while it waits for its answer. So step 2:

- gives out requests from blocks of 32, and tags and streams' ids from queues;
- touches the requests of 32 answers before it reads any, so that the misses overlap. Fetching and filling entries fell from 0.45 s of a profile to 0.17;
- writes and reads a single bet without a message, and the two usual frames without the library's framer. Ending calls fell from 0.39 s to 0.28, and starting them, less the write, from about 0.45 to 0.15.

Those were made together, so only the profiles tell them apart. The senders' user time fell from 3.8 s to 2.5.

**A small scale misleads.** At `--scale 0.03` both loads took 0.4 cores, for turns, health checks and the SDK's four clients. The old load's trouble also grows faster than its rate.

| Against the sink at `--scale 0.35`, alternately | Calm: cores | Burst: cores | Bets answered a second in the burst, of 87,500 |
| --- | --- | --- | --- |
| Old | 1.46, 1.70, 1.36 | 1.98, 1.99, 1.96: both were full | 39,000, 52,000, 59,000 |
| Lean | 1.20, 1.10, 1.10 | 1.77, 1.65, 0.79 | 85,000, 85,000, **48,000** |
| Lean, twice more | 1.16, 1.17 | 1.53, 1.87 | 85,000, 85,000 |

In the bad run the load had CPU to spare, and tests shared the sink's cores. We take it that the sink stalled, but did not trace it.
From calm to burst, each further request cost about 2.9 µs. That gives 3.7 cores for the whole burst, of which the kernel has a third, nearly all for single calls. The yardstick gives 2.4 by the same sum.

| One market, against the sink, on two cores | µs a bet | Late |
| --- | --- | --- |
| The SDK alone, offered 400,000 a second | 8.6 | 51% |
| Lean, with its tenth on the SDK | 2.6, 2.7, 2.7 | None |
| The same offered 1,000,000, before the bound on reads below | 3.3 | 94%: two cores give 600,000 |

So a million a second needs about three cores. It has four lean senders, each of which is busy for half of its time.

## Two ways in which it failed when the cluster did
- **Asking again was a collapse of its own.** A request that found no credit for its hedge asked every 60 ms. With the sink starved, half a million did, and alarms took over half of the senders' time.
  A request now waits for half of its age, as in the SDK. A stream wakes its requests when its node goes silent, so that they need not look.
- **A stall of the cluster could void a run.** A turn read up to 4 MiB from a socket, which is 40 ms of answers. One run at 400,000 a second was late with 2.8% of its bets. With a bound of 192 KiB, three runs had none.

## What differs from before
- Lean streams have no budget for retries, and a simpler test of whether a hedge is futile: they do not tell a hiccup from an overload. They never learn of a node that joins.
- The SDK's streams now pass through the relay. Only lean senders go round it, and they hide a dead machine's resets from themselves.
- Calls through `net/http` end at the sender's next turn, up to a millisecond later.
- The history's format is unchanged. Adding an entry is about a tenth of the load's CPU, and the stored form must open for ever, so a second one was not worth it.

## At full scale
On a quiet 32-core VM, every big day was void: the load was late with 0.4 to 1.6% of its requests. We logged each sender's stalls and busy time in days of 30 s, and found two causes. Both were in the bursts.

- **Its collector.** A burst filled the room for garbage, so nearly each had a collection, of 100 to 400 ms. The world stopped for at most 7 ms of that, but senders stalled for up to 86.
- **Its senders of single calls were busy for 85 to 100% of their time,** so they could not catch up. A call's write takes 14 µs there, since on loopback it also pays for the receiving.

The start and the SDK's tenth were not at fault.

| | Late, in % of requests |
| --- | --- |
| Before, with faults | 4.1 (the host stole 6%), 1.2, 1.3 |
| The nodes at `nice` 10. Not kept: it was not enough, and would starve them beside other programs | 0.19, 0.57, 0.31 |
| Collecting just before each burst, with room to last through it, and twice the senders. Twelve days of 24 s, without faults | At most 0.052 in eleven, and 1.0 in one where the host stole 9% |

Those two cures were made together. The room is now up to 2 GiB, where it began at 0.7.

The load's 4.0 cores on average did not change. Of those, 1.15 are the reads and writes of its lean sockets, nearly all for single calls. About 0.6 are the SDK's tenth, 0.4 reading answers on streams, 0.3 waking up, and 0.2 the history.

**The relay** takes 2.6 to 2.9 cores in the calm, and 1.8 in a burst, when frames are fewer and larger. Half of that is its reads and writes, and three tenths the scheduler. An eighth was the runtime's monitor thread, which raw system calls now leave asleep.
Its total did not fall, since the nodes meanwhile spent a quarter more on sending frames. The big day loses only whole regions, so links within one could go round the relay. That would change the test, and was not tried.

## The relay's pumps
A frame cost the relay three wake-ups: its reader's, its writer's and its timer's. Now four goroutines read and write every pipe, on the nodes' own poller. A pipe's goroutine takes over only to wait: for a gate, a cap or a full socket.
What it holds, and when it stops reading, are as before. Three alternated runs each, on a 32-core VM whose host took up to 5 cores in the big days:

| The relay | Before | After |
| --- | --- | --- |
| The peak: cores | 1.52, 1.59, 1.52 | 1.07, 1.10, 1.06 |
| The same: context switches a second | 32,000 to 37,000 | 17,000 to 18,000 |
| The big day's calm: cores | 2.14, 2.22, 2.16 | 1.85, 1.86, 1.73 |

## When to decide again
If a run at full scale on a quiet machine is `void` for its load. What is left is the write for each single call, which is part of the workload, then the SDK's tenth, and then parsing.
When credits go, `internal/lab/lean/credits.go` has all that the sender knows of them. It already sets no limit on a stream whose answers name none.
