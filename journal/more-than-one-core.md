# More than one core for a node's replicas

Measured with `homeward drill peak` on 20 cores of a 32-core VM that had other work on it, in runs of 8 s whose audits
were skipped, unless said. Trust the order of those figures more than their digits.

## The problem

One goroutine drove all of a node's replicas. It ran out at 250,000 to 300,000 bets a second while the other cores idled,
and on [separate machines](speed-on-separate-machines.md) the busiest loop set the limit for the whole cluster. In a profile
at 500,000 a second the loops had 57% of all the nodes' time. Nine tenths of that went on submitting, deciding and applying
bets, mostly waiting for memory, and all of it is one replica's own affair.

## Two ways to share it out

**Lanes:** several independent loops, each with some of the replicas. That was the baseline's shape. Every lane makes its
own frames, syncs and wake-ups, and [those are the cost](batching.md) at the peak, so we had already gone from two loops to
one. Lanes also cannot move work to where there is time: a lane with the hot market is full while the next is idle. We did
not build them again.

**Helpers** (`0f23d01`, and kept). There is still one turn, with one write and one frame for each peer. Each replica has
effects and a backlog of its own. The loop takes in the news, and then *serves* the replicas from a list: calls, forwards,
seal, flush. If they have lately cost enough, it starts helpers that take replicas from the same list, and waits for them.
So between turns one goroutine owns everything, as before, and a light turn starts none.

| | One goroutine (`3791fdd`) | Helpers (`0f23d01`) |
| --- | --- | --- |
| One node a region, one copy, 400,000 a second offered | about 290,000 decided, p99.9 10.7 s | all decided, p99.9 104 ms |
| Three nodes, one copy, 500,000 a second: p50, p99.9 | 107 ms, 2,505 ms | 88 ms, 140 ms |
| The same: CPU seconds a million bets | 15.7 | 14.4 |
| The peak: p50, p99.9 | 42.0 ms, 51.8 ms | 41.5 ms, 65.7 ms |
| The same: CPU seconds a million bets | 136.0 | 136.6 |

The replicas shared only one thing that was not already locked, the budget for catch-up. A drill that wipes a region
passed under the race detector.

Later, on a quiet 32-core VM at `404e163`, we ran the same code with and without helpers, once each and unaudited:

| | No helpers | Helpers |
| --- | --- | --- |
| `--nodes 1 --copies 1 --rate 800000 --hot-rate 25000`, 6 s | 575,000 a second, p99.9 7.4 s | all of them, p99.9 163 ms |
| A closed loop, all seven nodes on four cores | 169,000 a second | 300,000 |

We had feared that helpers would do harm where cores are short. They did none, but do not trust the second row's
ratio: the host was busier during the run without them.

## How much work pays for a helper

At 500,000 a second with one copy, after the ledger and the API had been made cheaper too. Three alternating runs each.

| A helper for each | The longest rest | p50 | p99.9 | CPU seconds a million bets |
| --- | --- | ---: | ---: | ---: |
| 1.5 ms of work | 8 ms | 68 to 69 ms | 96 to 124 ms | 12.0, 12.8, 12.4 |
| 4 ms (kept) | 8 ms | 69 to 70 ms | 95 to 104 ms | 11.6, 11.6, 12.0 |
| 4 ms | 12 ms | 79 to 81 ms | 109 to 118 ms | 11.4, 11.6, 11.1 |

A busy loop rests until 8 ms have passed anyway, so finishing in 2 ms rather than 4 buys nothing and wakes more cores. The
longer rest saves 3% for 11 ms on every bet, and brings the tail to the clients' hedge at 120 ms.

On a quiet VM at `e5eb5d4`, an audited run of 15 s cost 9.9 CPU seconds a million, with a p50 of 69 ms and a p99.9 of 92 ms.

What is left between the nodes is spread thin. With the first setting, syncs and writes of the log were 7% of the nodes'
time, reading frames 5%, sending them 2%, the scheduler 10%, allocation 6% and the whole witness 3.5%.

## What it does not do

- **One market is still one core's work**, since one replica decides it.
- **A turn waits for its slowest replica.** A replica that reads cold keys from the disk is cut off after a few
  milliseconds and 16 calls, or one forwarded batch, and the others are served meanwhile. But their answers leave only
  when the turn ends. Letting a turn end without it would mean that the loop no longer owns its replicas between turns.
- **Pages are read by the loop alone**, for a millisecond or one page a turn, which is what limits an audit.
- **It does not even out slow machines.** On [separate machines](speed-on-separate-machines.md#again-with-helpers-and-cheaper-bets)
  the share of linear at twelve a region went from 75% only to 76%.
