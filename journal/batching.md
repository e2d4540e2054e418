# Batching: a fixed delay, or an adaptive one

The pace that this page chose has been replaced by that of [Fewer wake-ups](wake-ups.md), and then by [the beat](the-beat.md).

Measured with `homeward drill peak` on 32-core VMs, in single runs of 6 to 20 s unless said. "Quiet" is a machine that ran
nothing else. The others shared it with other work, so trust their order more than their digits.

## The problem

With the new log and index in place, the peak already had a p99.9 of 64 ms, but the nodes burnt ten cores on it: 179 CPU
µs a bet, where deciding and applying one takes about two. A profile showed system calls, futexes and the scheduler. On
this kind of VM, waking an idle core costs tens of microseconds, and the woken thread finds its caches cold. So the cost
is not in bets but in *events*: each frame, sync and hand-off between goroutines. 500,000 bets a second at 12 µs each
leaves room for very few of them.

## What we tried

**A fixed delay** (the baseline). Two loops a node, each running whenever anything happens, and sealing 2 ms after a
first decision. Every frame is answered by a frame.

**Resting in proportion to work** (`3ef0f1a`). One loop, which after each turn rests three times as long as it worked, up to
6 ms. We expected the peak to settle at a turn every 1.7 ms. It settled at nearly 5, because cold caches made a turn take
1.2 ms. And a bet passes through three or four turns, on different nodes, and waits for each.

| At the peak, shared machine | p50 | p99.9 | CPU µs a bet |
| --- | ---: | ---: | ---: |
| Fixed 2 ms, two loops | 44.0 | 64 | 179 |
| One loop, no rest | 44.4 | 71 | 171 |
| Rest as long as it worked, two threads a node | 50.2 | 85 | 127 |
| Rest three times as long | 59.9 | 80 | 115 |

The share of time that the loop works cannot tell a busy node from an idle one that is merely being woken a lot.

**Resting by the rate of calls** (`ab78272`, and kept). Up to 35,000 calls a second a node never rests, and only spaces
its entries out; a lone bet is sealed at once. Above that it rests more and more, up to a turn in 8 ms at 80,000.

| At the peak, quiet | p50 | p99.9 | CPU µs a bet |
| --- | ---: | ---: | ---: |
| Entries at least 1 ms apart | 42.3 | 72 | 164 |
| 2 ms | 42.1 | 67 | 150 |
| 3 ms | 42.2 | 57 | 137 |
| 2 ms, and a turn at most every 0.7 ms | 44.2 | 56 | 117 |
| 2 ms, and four threads a node instead of 32 | 41.6 | 55 | 140 |

Sealing sooner does not answer sooner: the extra syncs queue on the disk. We took 2.5 ms. The rig now gives each node its
share of the cores (`ff79759`), as separate machines would.

| At 500,000 a second, one copy | p50 | p99.9 | CPU µs a bet |
| --- | ---: | ---: | ---: |
| No rest (quiet, 32 threads a node) | 48 | 80 | 24.4 |
| A turn in 16 ms (the same, with a lazier collector) | 99 | 160 | 20.9 |
| A turn in 8 ms (quiet, four threads, and a cheaper API) | 78 | 118 | 13.4 |
| A turn in 8 ms (shared) | 88 | 144 | 17.2 |
| A turn in 12 ms (shared, `ee2fb48`) | 107 | 2,062 | 17.4 |

At 12 ms, waits reach the clients' 120 ms hedge, and the hedges cost more than the rest saves.

The loop also rests when it finds that it wakes late, which means that the cores are short whatever the rate. With all
seven nodes on four cores of a shared machine, that took their capacity from 64,000 bets a second to 91,000.

## What it costs

Above about 200,000 bets a second in a cluster of three nodes a region, latency is traded for CPU: 30 ms at the median, for
roughly a fifth of the cores. Much of that wait was [later won back](the-tail-at-the-peak.md). The rates are fixed in `internal/node/pace.go`, and were tuned on one kind of machine.

One loop was also a ceiling, of about 200,000 to 250,000 bets a second for a node, until it got
[helpers](more-than-one-core.md).

## Wrong guesses

- **That collecting garbage less often would shorten the tail.** With GOGC at 400 the peak's p99.9 was 66.5 ms, as at 100.
  And the larger heap had to be paged in, at about a millisecond for each 2 MB here, which stalled the first seconds of a
  heavy load until clients hedged. We put it back.
- **That the hot owner's maps were too big for the cache.** Keying the records in flight and the waiting calls by a hash
  made them several times smaller. The loop spent 1.43 s of 6 probing maps, against 1.50 s. Not kept.
- **That the loop suffered from moving between threads.** Locking it to one changed nothing that we could measure.
