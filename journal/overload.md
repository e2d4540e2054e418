# Overload

## The problem

Offered more than it could take, the first version did less: on four cores, at six times its capacity, it decided a third
to two thirds of that capacity, and changed owners 260 times in ten seconds. We found four causes, one after another.

1. **The queue was not where the bound was.** Taking a call is cheap, so the node's inbox never filled. Calls piled up
   behind it, at the replica, waiting for an owner on another node. After two seconds they timed out, their work wasted.
2. **Waiting calls were forwarded again** every half second in case they were lost, to an owner that was only slow.
3. **Turns grew without limit**, to a quarter of a second, so leases ran out. And a shard without an owner holds its calls,
   so losing the lease let even more in.
4. **Small batches.** A node short of cores still took a turn for every event. See [batching](batching.md).

## What we do

- **A window at the entrance** (`internal/core/shard/congestion.go`). If a replica's oldest call is 250 ms old although the owner
  is alive, it holds only as many as it answered in the last 250 ms. That needs no knowledge of where the bottleneck is. A
  silent owner does not bring the window on, so a failover is waited out. The node reads the window without the loop's
  help, and refuses on the gateway's goroutine.
- **Queues by kind and by shard** (`internal/node/admission.go`). Suspensions and resolves go first, and have room of their
  own. Shards take turns, so a hot market overflows only its own queue. Pages of reads have a thin slice.
- **A time limit on each kind of work, and on the turn** (`internal/node/serve.go`), so renewals wait for no more than that.
- The SDK spends a budget on retries, and hedges later when its hedges keep losing. See [the client](client-under-stress.md).

A fixed bound on waiting calls was the alternative. To ride out a failover on the hot market it must be above 25,000, and
that many is seconds of queue for a slow shard. We did not build it beyond the first version, which had only such bounds.

We also chose not to have the SDK shed load by itself. It would flatter the test, and protect nobody from other clients.

## Measured at first

`homeward drill overload`, three times the capacity for 10 s, on a quiet 32-core VM with all seven nodes confined to a few
cores. These runs had everything above but the time limits.

| Cores for all nodes | Capacity, bets/s | Decided under overload | Changes of owner |
| --- | ---: | ---: | ---: |
| 4 | 118,848 | 91,918 (77%) | 25 |
| 2 | 56,444 | 39,493 (70%) | 73 |

## Why leases still lapsed

These figures are from single surges of 8 to 10 s on four cores of a busy machine, not audited. The same run could differ
twofold from one minute to the next, so they show causes, and are not results.

**Refusing starved the loop.** Go has no priorities. A dozen streams that always have more to read each take their turn on a
core, and the loop, once preempted, queues behind them all. We logged turns of 12 ms of work that took 100 to 240 ms, and at
600,000 bets a second offered, the gateway had over half of the nodes' time and the loops under a fifth. Then a lease
lapses, its shard holds every call, the heap grows, and the collector takes what was left. This is receive livelock, and it
has the usual cure: stop reading. `Submit` now holds its caller while the loop is more than 20 ms from its last tick, and the
excess waits in the client. With that, a congested replica also keeps its limit until a whole period has not needed it; one
large batch of answers used to lift it.

| 600,000 a second offered | Decided | Leases lost |
| --- | ---: | ---: |
| Before | 25,000 | 301 |
| After (`29fe213`), two runs | 150,000 and 271,000 | 0 and 0 |

**Sending renewals before the turn's bets** was our first guess. It takes a turn off each side of the exchange, and we kept
it, but by itself it did not stop the lapses: the first row above already has it.

**The drill counted decided bets as refused.** A bet that was let in and waited 120 ms was hedged, the other region refused
the hedge, and the client, told not to send again, gave the bet up although its answer was on the way. It now waits for the
region that let the bet in. That alone took the count from 71,000 a second to 135,000, so part of the gain since the first
table is in the counting and not in the nodes.

**The audit** resolved millions of refused bets through one client. It now uses up to eight, and settled 5.2 million keys in
6 s. Reading the ledger back is the slow part, at about 250,000 records a second.

## Measured now

On a quiet 32-core VM, at `404e163`, with all seven nodes on a few cores. Capacity is what the closed loop of
`homeward drill peak --cores N --history BETS` placed. One run each.

    homeward drill overload --cores 4 --rate 300041 --hot-rate 125017 --fault-at 5s --outage 30s --duration 45s

| Cores | Capacity | Surge | Offered | Decided | Largest node | Changes of owner | Back to normal | Audit |
| --- | ---: | --- | ---: | ---: | ---: | ---: | --- | --- |
| 4 | 300,041 | 30 s | 900,046 | 304,520 (101%) | 773 MB | **16** | **8 s** | passed, 29 million requests |
| 4 | 300,041 | 8 s | 899,294 | 356,853 (119%) | 645 MB | 0 | **not in 11 s** | skipped |
| 4, no helpers | 168,604 | 8 s | 900,018 | 176,290 (105%) | 577 MB | 0 | **not in 11 s** | skipped |
| 2, no helpers | 102,967 | 10 s | 309,117 | 132,130 (128%) | 425 MB | 0 | 1 s | skipped |

More than 100% means that the closed loop understates what the nodes can take. It must place the hot market's share, while
under overload that market is refused most. The best seconds decided about 420,000, and against that the 30 s run decided 73%.

In the second row p99 was under 260 ms from the first second after the surge, and in the first row from the second. But
"normal" also means that no bet is refused, and some were, at half of the capacity. We suspect that replicas stayed
congested, because a queue of half the limit counted as needing it. Now it must be all but reached. We ran that once, on
the busy machine, with 750,000 a second offered for 12 s: 231,000 were decided, owners changed 10 times, and it was back to
normal in 2 s.

Then three surges of 30 s with that change (`e5eb5d4`), at the rates above, on a VM whose host was at times short of cores:

| Cores | Decided | Largest node | Changes of owner | Back to normal | The VM waited for its host | Audit |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| 4 | **129,367 (43%)** | 947 MB | **140** | **not in 10 s** | 65 core-seconds in 72 s | skipped |
| 4 | 307,328 (102%) | 740 MB | 0 | **not in 10 s** | 274 in 186 s, the audit included | passed |
| 2 | 163,410 (159%) | 531 MB | **8** | 1 s | 0.1 | skipped |

In the first, the nodes fell behind even at half of the capacity, before the surge. They could not refuse as fast as bets came, and
four million waited in the clients. In the second, p99 was under 330 ms from the first second after the surge, but the run's last
second decided 112,000 of 150,000, and one bad second undoes "normal".

## On the final code

Two runs of the benchmark's `overload`, on four cores of a quiet 32-core VM: a surge of 30 s, and 15 s after it. Both passed their audit.

| Commit | Capacity | Offered | Decided | Largest node | Changes of owner | Back to normal |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `387c2bf` | 339,062 | 1,017,126 | **237,631 (70%)** | 874 MB | **33** | **not in 15 s** |
| `b146d87` | 137,406 | 412,101 | 280,916 (204%) | 583 MB | 0 | 1 s |

The second does not cancel the first. Its closed loop found less than half of what the nodes then decided, so its surge was
about one and a half times their capacity, and not three. We do not know why that loop varies so.

In both, some bets of every second of the surge got their answer only when the load ended, up to 45 s late: more than one in a
hundred of those answered, in the second run, although new bets took under 150 ms by then. "Back to normal" does not see them,
since it judges a second by the bets due in it. We have not found whether they wait in the load, the client or a node.

## What is still weak

A refusal is not free: the bet must be read, checked and answered, on the same cores. While streams give way, the excess waits
in the client, and even a refusal can take a second or two. And leases can still lapse when seven nodes fight over a few cores.
