# The beat

2027-01-08. This stands. It replaces the fixed turns of [Fewer wake-ups](wake-ups.md).

- **Decision:** a busy node gathers bets for a beat of 3.64 ms, but only where they enter. Its loop reads and writes its peers' sockets itself. What no bet waits for shares the next frame or sync.
- **The number:** the peak's median is 41.9 ms on 60 CPU seconds a million bets, where `ccb1f64` had 47.6 on 74. Idle nodes take half of what they did. Both goals for CPU are missed.
- **Price:** the beat is fitted to regions 35 ms apart. If an entrance's disk or its partner is late, a bet may wait a beat or two for the copy that takes its place.

## The problem
At `ccb1f64` the peak's median was 47 ms, where an idle cluster's was 38. A busy node took five turns in 8 ms, and a bet waited for one at every hop.
It cost 66 to 79 CPU seconds a million bets, and seven idle nodes used a core. The goals were 42 ms on half the CPU, and a third of it when idle.

The profile was flat: the core 35%, the peers' sockets 16%, the disk 12%, and Go's scheduler and monitor thread 14%. The nodes made 60,000 context switches a second, one for each bet.

## The roofline
On this VM, a write and a read on loopback take 9 µs of CPU, or 45 if they wake a goroutine. A timer's wake-up takes 35 µs and a futex's 65. Appending 6 KB and syncing takes 130 to 200.
A bet's own work is about 2 µs. With one log, one wake-up, one sync and a few writes for each node in a beat of 4 ms, the estimate for the peak is 5 µs a bet, and a wait of 36 ms and half a beat.

## What we do
1. **The loop does its own I/O** (`transport/poll`). It sleeps on an epoll of its peers' sockets, and takes all that has arrived in one turn. It writes small frames itself.
   Its system calls are raw, since an ordinary one wakes Go's monitor thread. A goroutine takes over for a large frame, a full socket or a striped link.
2. **One wait.** Frames and syncs get a turn at once. Bets are forwarded on the beat, and their arrival prompts the owner's seal, which takes its own bets too. So there is one seal in a beat at any distance.
3. **The beat divides the crossing.** Five beats are 18.2 ms, so appends and forwarded bets arrive just before a beat. They wait up to 1 ms for it, and one sync takes every owner's entries.
4. **Spare messages and writes** (`core/node/spare.go`) wait for the next frame or sync: the append to the owner's neighbour, its write and its acknowledgement, and that of the entrance's partner.
5. **Clients are read just before the beat,** in place of at each message.
6. **Zeros are written ahead** of frames of up to 32 KB, and not only 4, so that a sync need not write the file's length.
7. **[Fewer shards](how-many-shards.md).** A cluster that has many gets a beat of 6.07 ms.

Nodes also count their clocks from a whole second, so that their heartbeats fall together. That was not measured by itself.

## What each change gains
`homeward drill peak --duration 5s`, three audited runs of each row, in turn, on an idle VM of 32 cores. Each row adds to the one above, unless it says otherwise.
The two tables are from two VMs. Identical runs differ by up to a fifth in CPU, so the context switches are the steadier guide.

| 20,000 markets, and net/http's gateway | p50, ms | CPU s a million bets | Context switches a second |
| --- | --- | --- | ---: |
| `ccb1f64` | 47.9, 47.3, 47.2 | 74, 65, 66 | 60,000 |
| 1 to 4, with a beat of 4.65 ms | 43.4, 43.5, 43.8 | 75, 76, 83 | 47,000 |
| 6 shards | 42.8, 42.8, 42.8 | 57, 58, 58 | 47,000 |
| Zeros ahead | 42.7, 42.3, 42.8 | 59, 51, 60 | 44,000 |
| A beat of 4.55 ms, which leaves less slack after a crossing | 42.2, 41.9, 42.0 | 60, 55, 56 | 46,000 |

| 6,000 markets | p50, ms | CPU s a million bets | Context switches a second |
| --- | --- | --- | ---: |
| `ccb1f64` | 48.6, 47.7, 47.4 | 81, 75, 68 | 59,000 |
| 1 to 4 at 4.55 ms, 6 shards, [our own HTTP/2](cost-of-a-call.md), and a `notAfter` on every bet | 42.7, 42.4, 42.4 | 62, 57, 57 | 46,000 |
| Clients are read 0.25 ms before the beat | 43.2, 42.5, 42.9 | 55, 47, 53 | 37,000 |
| Zeros ahead | 42.8, 42.1, 42.7 | 53, 43, 52 | 34,000 |
| **A beat of 3.64 ms** | 41.8, 41.7, 41.8 | 53, 51, 54 | 39,000 |

Reading 0.45 ms before gave the same median and a p99 1.6 ms lower, since fewer bets missed their beat. We took 0.35.
Half the CPU was out of reach with either beat, so we took the one that meets the goal for the wait.

The first four changes were told apart only on eight cores of a busy machine, in single runs, so their counts say more than their times:

- The loop's own I/O took idle nodes from 19,400 context switches a second to 9,800. At the peak it gained nothing by itself, because arrivals still woke a node that was resting.
- One wait took the median from 47.1 to 43.7 ms, with a beat of 6 ms. It cost a tenth more CPU, with 13.5 frames and 2.1 syncs for each node in a beat.
- Fitting the beat to the crossing, and spare messages, brought those to 6.4 and 1.2.

## What failed, or was left out
| Built and timed as above | Result | Why it is out |
| --- | --- | --- |
| `GOGC=400` | 59, 50, 59 against 59, 51, 60 | No gain. The collector is 2% of the CPU |
| A profile-guided build | 49, 45, 47 against 53, 43, 52 | Within the noise, and it compiles every package a second time |
| Timer slack of 3 ms | 46, 43, 46 against the same, and a fifth fewer context switches | It added 2 to 6 ms at p99.9. A thread that blocks on a cold read also holds its processor for longer |
| Two threads for each node, and not four | 49, 50, 50 against 59, 51, 60 | A burst needs the others |
| An idle node's ticks on a shared grid of 12.5 ms | 0.62, 0.58, 0.59 cores against 0.66, 0.60, 0.68 | Too little for a change to the timing of every election |
| A witness that gathers its trims for 25 ms | 46 syncs a second against 230 | It changed a calm node's timing, and with that the outcome of simulated stories that hold for only some dice. The first table has it |
| Leaving hashes out of an append of small entries | A simulated story on a thin link failed for 5 dice of 64, against 9; in another set, 5 of 24 against 3 | No clear gain, and it changed those outcomes too |

We first meant to lock every hop to the beat, with two turns in each. On paper that gives 43 to 44 ms, so it was not built.

## The last timing
[Performance](../docs/performance.md#the-peak) has the peak, on all 200,000 markets. One run each of `region-loss --duration 16s --markets 20000` recovered in 0.40 s, against 0.41 at `ccb1f64`, with a p99.9 around the loss of 392 ms against 394.

`peak --nodes 1 --copies 1 --markets 2`, at 450,000 a second on one market, did not keep up: from the third second 359,000 to 407,000 were decided. The load took 7 cores and ran half a second late, and the nodes took 3.3.
We did not trace whether the load or its credits held it back.

With one JSON call for each bet, the peak's median was 44.2 ms, on 6.5 cores. Before these changes it was 51 ms on 5.1, on another VM. Those two were not alternated, but a single call may have become dearer.

## Faults
`homeward sim --matrix --sample 16`, before and after the first four changes: the same 4 of 426 cells miss. Its loads never make a node busy, so we played it again with every node forced to be.
The same four missed. The median stall as an owner's node or region died went from 301 ms to 299, the median p99 on a thin link from 86 ms to 75, and beside a slow node from 102 to 96.
Half of the simulator's seeds now make their nodes busy.

## Where the rest of the distance lies
| Share of the nodes' CPU, with a beat of 4.55 ms | |
| --- | ---: |
| Go's scheduler, its monitor thread, and waking threads | 21% |
| Deciding, applying and sealing. The ledger's apply is 6 of these | 17% |
| Writing and syncing the log | 11% |
| Reading and decoding peers' frames | 11% |
| Writing them | 10% |
| Taking messages in, and ticks | 9% |
| The gateway | about 13% |

Only about a fifth follows the bets. The rest is the price of a beat: each node talks to five others, and wakes about six times with cold caches.
The roofline has one wake-up. Three hand-offs remain, and for each Go wakes a thread that then finds nothing to do: from the clients' readers, to the disk, and to the streams' senders.
The next step is to have the loop read and answer streams itself, and submit its sync without a thread.

Idle, the nodes still write 5,000 frames a second. Three fifths are renewals and their answers, which every pair of nodes exchanges 40 times a second. Fewer would change what a lease can ride out.

Just below the rate at which a node turns busy, every bet has its own turns and syncs. On a busy machine, one run at 3,000 bets a second took 3.2 cores, which is as many as the peak. A lower threshold was not tried.

## When to decide again
If the regions are not 35 ms apart, derive the beat from the measured round trip. With three seats at the witness nothing is spare, and that layout was not timed here.
