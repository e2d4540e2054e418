# The matrix: time as a verdict

2027-01-05. This stands.

- **Decision:** `homeward sim --matrix` plays every lasting fault, alone and in pairs, under a steady load, and holds each cell to a limit on time. Which limit follows from what the faults leave of a majority, with every slow part taken as dead.
- **The number:** the node of `26e6541` failed 1,637 of its 5,622 cells, and broke no safety promise in any. Every other test had passed.
- **Price:** about 100 minutes of one core for a whole run, and 1,250 lines. The load is a 1,200th of the peak, so thin links and starved nodes are modelled, and not merely played.

## The problem
On separate machines a slow part did far more harm than a dead one: p99 of 8 to 19 s with one starved node, against 45 ms with that node dead.
(Those figures are the review's.) No test failed for it. A drill had no limit on time, and the simulator asked a lasting failure for only two
bets. So each slow fault had got a cure of its own once somebody happened to try it, and nobody had tried them in pairs.

## What a cell is
A fresh cluster with the server's settings, and one shard in each home. So `north-1` is an owner and the other shard's heir, and `north-2` only follows.

| Befalls | Faults |
| --- | --- |
| A node | `dead`; `restarted` or `wiped`, down for 1 s; `starved`; `slow-disk`, 150 ms a sync; `bursty-disk`, that for 2 s in every 9; `uplink-cut` or `uplink-thin`, its links to the other sites |
| A link between sites | `cut`; `one-way-cut`; `thin`; `late`, by 400 ms each way; `flapping`, cut for 2 s in every 9 |
| A site | `dead`; `starved` |

The second fault comes 10 s after the first, which is in the middle of a burst. The cell goes on for 20 s more, or for ten bursts. No operator acts.
Then the faults end, and the cluster is audited as after any seed. The simulator's referee watches throughout.

| Class | What is left | Limit |
| --- | --- | --- |
| `majority` | A safe majority, with every slow part taken as dead | From 3 s after each fault, p99 under 400 ms |
| `slow` | One that only slow parts complete | Each shard decides a bet in every 10 s |
| `none` | Neither | No new bet is decided, and every node says what each shard waits for |

In all three, a shard moves at most twice for a fault, or six times for ten bursts. A move is any epoch that a full replica begins, even the
old owner: bettors wait just as long for that. The class comes from the list of faults alone (`matrix_majority.go`, 100 lines). It allows one node between any two. A node that
has restarted can be that node at once, but counts as a voter only once an owner could have done without it.

The clients do what the SDK does, and know no more: they follow the routes that nodes give, avoid a node that answers no probe, and try the other
region after an error or 120 ms of silence. After 30 s they leave a bet in doubt until the faults end, and its wait still counts. A dead node gives them silence. Half of the bets enter away from home.

## The options
1. **Stricter limits on the random lasting failures.** Not built. A seed meets one fault of several dozen, and hardly ever a given pair. A failure would not
   say which pair it was, and a pass would say nothing.
2. **Drills of real processes.** Not built. At 30 s each the cells would take two days, and a busy machine would fail some by itself.
3. **Every cell, in the simulator.** Built. The regions mirror each other and the witness's nodes are alike, which leaves 5,622 of about 12,000.

## Playing the peak with 50 bets a second
At that rate heartbeats are most of the bytes. A link with a tenth of those would starve the renewals, which no real thin link does: at the peak the
log is far larger than they are, and TCP gives each connection its share. The rig's relay had that very fault.

- **Thin.** Each bet in a frame weighs as much as 1,200. All connections between the two ends share one bottleneck equally, so a relay through a
  neighbour gains nothing. Its rate is a tenth of what crosses it in health, or of one shard's log if that is more. Towards the witness it is a tenth of every log for each seat.
- **Starved.** The process runs for 20 ms in every 200, as under `homeward fault slow`. A simulated turn takes no time, so with only that it would
  keep up, as no real node does. It therefore takes in only 30% of the load: the peak keeps a healthy node about a third busy.

## What it said of `26e6541`

| Layout | `majority`: failed of | `slow` | `none` |
| --- | --- | --- | --- |
| 1+1+1 | 123 of 668 | 112 of 232 | 0 of 44 |
| 2+2+1 | 532 of 1,807 | 81 of 127 | 0 of 29 |
| 2+2+3 | 751 of 2,619 | 38 of 75 | 0 of 21 |

Eleven of the 103 single faults failed, and 1,130 failing pairs held one of those. The other 496 pairs were of faults that each passed alone.
The model was written before this run, and not tuned to it. It gives the review's rows:

| Cell, in 2+2+1 | The matrix | The review, on real nodes |
| --- | --- | --- |
| `dead@north-1` | p99 of 41 ms | 45 ms |
| `starved@north-1` | 5.2 s | 8 to 19 s |
| `uplink-thin@north-1` | 2.7 s, and 5 moves | 9 s |
| `uplink-cut@north-1` | 4 moves | 40 elections in 40 s |
| `bursty-disk@north-1` | 18 moves | Two for each burst |
| `cut@north:south/restarted@witness-1` | Every shard stops | The same |
| `dead@north/slow-disk@south-2` | 152 ms | p99.9 of 4 s |

The last row is a miss. A simulated slow disk is late, but takes any amount at once, and the real one was capped at 100 operations a second.

It also found pairs that nobody had tried. With `north-1` dead, a late link between the regions gave p99 of 955 ms and six moves. With North dead, a
thin link to the witness, or a starved witness, stopped bets altogether instead of slowing them.

## Two corrections
Both came after cells had failed, so somebody else checked them. The figures above are from before them.

- **Links to the witness were too thin.** They are idle in health, so they got a tenth of one shard's log: a twentieth of what the load needs of them, or a sixtieth
  with three seats. The present width is the definition's, but it is easier. Of the 93 cells of class `slow` with such a link or a thin uplink, 22 fail now, and 27 at the old width.
- **A replica that has to catch up.** If a first fault starves a full replica or thins its links, it misses 10 s of the log. If every majority then needs it, it must fetch that through the
  same bottleneck, which takes at least 23 s when starved and 105 s when thin. We first let such cells wait for twice that. Three that we followed took bets again after 40, 45 and 170 s. The check found
  this to be a weaker test, and it was: a design in which a full replica skips ahead, as the witness does, could meet the 10 s. So they fail again, in a column of their own, `catch-up`.

## Where it stands
**The matrix does not pass.** Every single fault does, but [some pairs miss](bugs/pairs-miss-the-limits.md). [.ci/known-misses](../.ci/known-misses) names each, with the limits that it misses. CI fails for any
other miss, for a listed one that has gone, for more than 100 in all, and for any broken promise of safety. Its lines were once patterns, which covered 390 cells for 76 misses, and
excused any kind of miss. The price of names is that many of these cells are near their limit, so a change of timing needs `make known-misses`.
A cell is judged 20 s after its last fault. One that is stalled then is played for up to 100 s more, and if it never takes a bet, that is the miss `no-end`.

With the core of `91ee10b`, and no promise of safety broken:

| Layout | `majority`: failed of | `slow` | Of those, for a catch-up | `none` |
| --- | --- | --- | --- | --- |
| 1+1+1 | 2 of 668 | 30 of 232 | 16 | 0 of 44 |
| 2+2+1 | 9 of 1,807 | 24 of 127 | 13 | 0 of 29 |
| 2+2+3 | 5 of the first 1,931 of 2,619, when we stopped the run | 8 of 75 | 4 | 0 of 21 |

With generations, 29 cells miss, as at `ccb1f64`. Founding changes every cell's timing, so three lines differ. Other timings (`--seed`) show no change behind them:

| Cell | The change in the list | At `ccb1f64` | With generations |
| --- | --- | --- | --- |
| `2+2+1/starved@north/starved@south-1` | It now misses `stall`, at 12.2 s | 3 of 60 timings miss | 4 of 60 |
| `2+2+1/starved@north/dead@south` | It gains `no-end` | 3 of 12 | 2 of 12 |
| `1+1+1/uplink-thin@north-1/cut@south:witness` | It no longer misses | Not played again | Not played again |

With credits, the new beat and volumes, 31 cells miss where 29 did. `2+2+1/starved@north/starved@south-1` no longer does, and three more miss `stall`. Their stalls with six other timings, in seconds:

| Cell | At `de3b2197` | At `b01f9474` |
| --- | --- | --- |
| `1+1+1/uplink-thin@north-1/cut@south:witness` | 4.6 to 20 | 4.2 to 20 |
| `2+2+3/thin@north:south/dead@witness` | 4.2 to 10.4 | 4.3 to 8.2 |
| `2+2+3/dead@witness/starved@north` | 3.0 to 4.4, and once 11.7 | 7.8 to 11.0 |

The first two are the dice. The third is a real loss, which bisects to [credits](credits.md) (`21cab2d1`). It has since been [traced and mended](bugs/a-narrow-path-is-flooded.md), with the other lines that joined the list after `ccb1f64`.

## That it can fail
Besides those 1,637, `TestEachLimitCanBeMissed` plays clusters that are worse than their cell says, or better, and five of the limits must each object.
In no cell of class `none` was a bet decided, so the referee and the core agree on where a majority ends.

## What should make us decide again
- A slow fault on real machines that its cell passes. The core's limits in bytes see only the real size of a frame, so one that rests on them needs a drill.
- More than one node between two others, or a third region.

## Lines added with funds and stores

Each new line was played with 24 other seeds, at `5f0b9159` and at `ab49d83a`.

| Cell | Seeds that miss | Why |
| --- | --- | --- |
| `1+1+1/starved@north-1/starved@witness-1` | 1, then 3 | It is near its limit |
| `1+1+1/uplink-thin@north-1/one-way-cut@witness:south` | 4, then 8 | The same. We did not trace the rise, which may be chance |
| `2+2+1/uplink-thin@witness-1/dead@north` | 2, then 0 | The same |
| `2+2+1/bursty-disk@north-1/restarted@north-2` | 1, then 21 | [A slow disk is noticed sooner](bugs/a-late-write-hides-a-slow-sync.md#cost) |
