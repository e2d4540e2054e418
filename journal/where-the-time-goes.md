# Where the time goes

2027-01-10. **The plain big day is near its limits on a quiet host. The funded one now works off each burst there, but waits 15 to 16 s, and still collapses on a host that steals.** The newest runs come first.

## The funded day, with its fast path
All are on one VM of 32 cores, with defaults, and every audit passed. [Doomed bets](doomed-bets.md), [the fast path](the-funded-fast-path.md) and [the fixes from separate machines](the-funded-day-on-separate-machines.md) say what each change gained.

`homeward drill big-day --funded --accounts 16000000`. At full size **`88e2db18` did not take turns with these:** its three runs are [below](#the-runs-of-88e2db18).

| Build, and what the host stole | p50 | p99.9 | Longest, s | Accepted | µs a bet | Open at 31, 79 and 109 s, thousands | Undecided at the end |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| `537fbaef`, none | 265 | 12,714 | 15.0 | 84% | 143 | 18, 16, 26 | 0 |
| `de2e9da7`, none | 290 | 14,033 | 16.0 | 85% | 142 | 24, 20, 61 | 0 |
| `de2e9da7`, none | 274 | 13,820 | 16.2 | 84% | 142 | 18, 17, 70 | 0 |
| `1c3d2459`, 7% | 844 | 54,297 | 63.2 | 65% | 157 | 18, 634, 887 | 0 |
| `309ff1d2`, 4% | 18,366 | 102,695 | 110.7 | 39% | 207 | 1,210, 2,963, 5,964 | 2,449,152 |
| That with wider windows for funded bets, 3% | 500 | 54,559 | 70.1 | 77% | 181 | 19, 27, 798 | 660,790 |
| `--scale 0.5`: `88e2db18` | 129 | 4,159 | 5.3 | 97% | 207 | 5, 5, 5 | 0 |
| `537fbaef`; `de2e9da7` | 137; 133 | 710; 636 | 1.0; 0.9 | 99% | 219; 211 | 6, 6, 5; 5, 5, 6 | 0 |
| `de2e9da7` on 29 cores, twice | 129; 130 | 806; 811 | 1.1; 1.1 | 99% | 184 | 5, 5, 6 | 0 |

About 18,000 are open in the calm, and 5,000 at half size. The run of `309ff1d2` was the first on its VM, and was behind before its first burst. We did not separate that from its steal. The runs of `de2e9da7` came after 80 GB had been touched once.

### Phase by phase
Thousands decided a second, of the 100 that the calm offers and the 250 of a burst. Before is [the earlier table](#the-funded-day), and after is the range over each 2 s of the two full days of `de2e9da7`.

| Phase, s | Before | After | Open at its end, before and after |
| --- | ---: | ---: | ---: |
| Burst, 20 to 26 | 126 | 138 to 171 | 663, and about 520 at 25 s |
| 26 to 32 | 130 | 95 to 280 | 456, and 18 to 24 |
| North catches up, 42 to 50 | 77 | **85** to 104 | 270, and 19 to 70 |
| Burst, 50 to 56 | 87 | 109 to 164 | 1,125, and about 670 at 55 s |
| South is wiped in a burst, 80 to 86 | 90 | 120 to 166 | 1,120, and about 590 at 85 s |
| It rebuilds, 94 to 110 | 84 | **86** to 110 | 693, and 61 to 70 |
| Burst, 110 to 116 | 92 | **89** to 118 | 1,168, and about 790 at 115 s |

So decisions still fall below the calm's rate for a few seconds of a catch-up or a rebuild.

### By stage
µs of CPU for each bet, in three profiles of 15 s of the calm, taken in turn. That is `drill one-burst --funded --accounts 2000000 --duration 15s --fault-at 14900ms --outage 10ms --profiles DIR`. The least is an estimate for this design.

| Stage | `88e2db18` | `de2e9da7` | Least |
| --- | ---: | ---: | ---: |
| Starting, debiting, deciding, answering, sweeping | 32.3 to 33.2 | 29.6 to 30.0 | 15 |
| Applying | 19.9 to 20.4 | 20.4 to 20.7 | 12 |
| Index and volumes | 11.5 to 12.0 | 10.2 to 10.6 | 5 |
| Frames, Raft, scheduling | 44.8 to 47.1 | 46.9 to 47.4 | 30 |
| API and reads | 36.3 to 38.4 | 35.4 to 36.7 | 38 |
| Old keys | 8.8 to 9.6 | 7.7 to 8.4 | 9 |
| Log and collector | 10.3 to 10.8 | 9.6 to 10.0 | 8 |
| **All** | **166 to 169** | **160 to 164** | **117** |
| On the loops and their workers | 80 to 81 | 78 to 80 | |
| The wait: p50; p99.9, ms | 156 to 176; 327 to 414 | 145 to 152; 262 to 464 | 71 |

**The calm's cost fell by only 4%.** We take it that a loop with time to spare takes more turns, as [before](funded-slabs.md#where-the-time-goes). The day's 142 µs is lower because its bursts are batched, and a sixth of its bets are rejected unpaid.

### What stands in the way
- **CPU, for a burst.** In `drill one-burst` the nodes get about 18.5 cores then, and the load and the relay 8. Every node uses 2.0 to 2.5 of its 4 threads, the hot owner included. At about 117 µs a bet, 250,000 would need 29.
- **The hot market bears it.** In the last three bursts of `537fbaef` it got 17,000 to 30,000 decisions a second, where the calm gives it 50,000. Its line shows a flood, so its window narrows, while all answers are late for want of cores. Wider windows were not kept: their one run was on a host that stole, and [many entrances' windows add up](the-funded-day-on-separate-machines.md#what-stands-in-the-way).
- **The last were last because they were refused.** In that run the hot market's single calls waited up to 15 s, and its streams' bets 10.
- **Behind a deep backlog, single calls [stop altogether](bugs/a-funded-backlog-is-not-worked-off.md#causes).** That is what left requests undecided.

### The peak and the plain day, beside `88e2db18`
Each cell is p50, p99.9 and µs of CPU, in turn. The peaks last 15 s, and are of `1c3d2459`. The funded one has deadlines and a million accounts. Brackets mark over 5% stolen.

| | `88e2db18` | Now |
| --- | --- | --- |
| Plain peak | 43, 57, 60; 42, 52, 56; 42, 53, 56 | 42, 53, 57; 42, 55, 56; (46, 62, 64) |
| Funded peak | 100, 158, 99; 98, 143, 94; (112, 191, 130) | 101, 147, 84; (130, 233, 118); (113, 177, 119) |
| Plain day, one run each, at `de2e9da7` | 101, 550, 99 | 101, 501, 94 |

## The runs of `88e2db18`
`homeward drill big-day --strict` at `90fadcd9`, plain and then with `--funded --accounts 16000000`, three times in turn. Each was audited, and no answer was wrong. [The columns and the least](#method) are as below.

| Run | p50 | p99.9 | Worst calm 10 s | With a burst or rebuild | First loss | In a burst | Slowest close | Longest, s | µs a bet | Rejected | Undecided at the end |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Plain, void: 1 to 2 cores stolen | 118 | 3,727 | 564 | 4,096 | 405 | 4,065 | 516 | 5.3 | 110 | 6.2% | 0 |
| Plain | 103 | 708 | 205 | 236 | 396 | 900 | 448 | 1.2 | 102 | 0.5% | 0 |
| Plain | 103 | 589 | 190 | 291 | 386 | 793 | 472 | 1.1 | 100 | 0.4% | 0 |
| Funded, void | 1,878 | 81,527 | 34,800 | 46,760 | 17,039 | 86,245 | 692 | 86.9 | 182 | 39% | 271,087 |
| Funded, void | 1,140 | 72,745 | 32,670 | 33,473 | 81,330 | 81,199 | 521 | 84.9 | 167 | 39% | 0 |
| Funded, void: up to 2 stolen | 15,868 | 104,792 | 37,814 | 59,507 | 112,001 | 108,724 | 769 | 123.1 | 233 | 45% | 3,792,024 |

In the two quiet plain runs, markets that stayed had a p99 of 258 and 256 ms at the first loss, and of 392 and 337 at the second. Their limit is 250.

### The funded day
This is its first run. The least wait is 71 ms, and 288 around a loss. The waits are of the answers in a phase: p50 of its middle second, and the others of its worst. Loops are the middle node's and the busiest's.

| Phase, s | Decided, thousands a second | p50 | p99 | p99.9 | Open at its end, thousands | Nodes, cores | Load and relay | Idle | Loops, % | Refused, thousands a second |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Calm, 4 to 20 | 100 | 218 | 527 | 578 | 27 | 19.6 | 5.0 | 7 | 87, 95 | 0 |
| Burst, 20 to 26 | 126 | 447 | 4,530 | 5,157 | 663 | 19.2 | 6.8 | 6 | 92, 96 | 75 |
| 26 to 32 | 130 | 861 | 11,092 | 11,207 | 456 | 19.8 | 6.0 | 6 | 93, 97 | 22 |
| North is down, 36 to 42 | 131 | 1,414 | 17,039 | 17,105 | 78 | 11.6 | 4.0 | 15 | 93, 98 | 1 |
| It catches up, 42 to 50 | 77 | 353 | 5,362 | 6,087 | 270 | 20.1 | 5.0 | 3 | 95, 98 | 20 |
| Burst, 50 to 56 | 87 | 582 | 11,952 | 12,165 | 1,125 | 18.9 | 8.2 | 4 | 91, 96 | 117 |
| 66 to 80 | 92 | 4,280 | 33,128 | 33,489 | 776 | 19.4 | 6.9 | 5 | 89, 95 | 49 |
| South is wiped in a burst, 80 to 86 | 90 | 871 | 38,339 | 38,502 | 1,120 | 16.2 | 7.3 | 11 | 94, 96 | 59 |
| It rebuilds, 94 to 110 | 84 | 2,181 | 58,950 | 66,290 | 693 | 17.0 | 6.7 | 8 | 88, 96 | 32 |
| Burst, 110 to 116 | 92 | 3,795 | 64,422 | 71,762 | 1,168 | 17.2 | 8.1 | 6 | 92, 96 | 68 |

**The machine was busy, and every loop with it.** In a shorter run, a second of a loop behind the backlog went so: serving replicas 398 ms, asking for debits 211, taking frames in 144, collecting 74, sending and waiting for its aide 69, and resting 81.
The last were last because they were refused, or kept back by their clients, until the load ended. The first backlog was nearly gone when North returned. From then on fewer were decided than the calm brings, and we did not trace how much of that is catching up.
At the calm's 196 µs a bet, a burst would need 49 cores for the nodes alone. [What we tried](asking-back.md), and [what is left](bugs/a-funded-backlog-is-not-worked-off.md).

### The peak, beside `f1015449` and PostgreSQL
`8b40c2fc` took turns with the nodes of `f1015449`, under the same load. Each cell is p50, p99.9 and µs of CPU. Every audit passed.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 3+3+1 | 42.8, 56.7, 60.8 | 42.7, 52.7, 57.0 | 42.3, 54.4, 59.0 |
| `f1015449` | 42.1, 65.9, 69.1 | 41.9, 55.0, 62.8 | 42.1, 56.1, 66.9 |
| 2+2+1, one copy a region | 41.8, 50.8, 33.4 | 41.4, 51.3, 28.2 | 42.0, 53.3, 34.4 |
| `f1015449` | 41.6, 55.6, 34.6 | 41.5, 53.9, 32.6 | 41.6, 228.9, 32.7 |
| PostgreSQL | 89.4, 161.2, 26.2 | 90.7, 164.0, 27.7 | 94.4, 173.6, 30.3 |
| Funded, with deadlines | 98.8, 142.5, 108.9 | 103.9, 154.1, 132.3 (void) | 102.3, 153.0, 123.5 |
| `f1015449` | 126.8, 221.6, 145.4 (void) | 126.3, 234.1, 144.2 | 126.1, 206.7, 144.2 |
| Plain, with deadlines | 76.4, 91.2, 55.9 | 59.3, 91.4, 58.9 | 76.9, 92.4, 65.0 |
| `region-loss`: p99.9 around it, and p99 of those that stay | 321, 177 | 317, 179 | 319, 178 |
| The same, funded | 408, 249.7 | 442, 252 (void) | 412, 245 |

## Earlier that day
**On a quiet host the big day's p99.9 is 0.5 to 0.7 s, where it was 2.5. With up to one core stolen it is 1.8 to 2.3 s. It still misses its limits, and the hot market's loop is still why.**
That loop has about a tenth to spare in a burst. Whatever takes more, be it a rebuild, a failover's backlog or the VM's host, makes a line.

## Every run
`homeward drill big-day --strict` at `ab5c69cc`, with defaults: 15 million plain bets in 120 s, on 4+4+3 nodes that share one 32-core AMD EPYC VM with the load and the relay. Runs 7 to 9 are of `0f6900bb`, which prefetches more. Every answer was right in all nine.
[The same day on separate machines](a-machine-for-each-node.md) has its own table. Times are in ms. "Stolen" is the most cores that the host took in any phase. Runs 4 to 9 were profiled for 2 s after the second loss.

| Run | Stolen | p50 | p99.9 | Worst calm 10 s | Worst with a burst or rebuild | First loss | Loss in a burst | Slowest close | The rebuild, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Goal | | | | 150 | 250 | 400 | 1,000 | 400 | |
| 1, void | 10.8 | 144 | 10,928 | 5,071 | 11,174 | 7,782 | 3,938 | 681 | 26.9 |
| 2, void | 5.7 | 126 | 13,615 | 5,919 | 13,877 | 383 | 1,142 | 578 | 15.3 |
| 3, void | 5.5 | 130 | 6,570 | 333 | 1,478 | 390 | 6,832 | 515 | 26.0 |
| 4 | 0.4 | 109 | 1,810 | 627 | 1,734 | 378 | 2,148 | 630 | 20.5 |
| 5 | 0.0 | 103 | 562 | 198 | 336 | 384 | 735 | 395 | 17.9 |
| 6 | 0.0 | 103 | 705 | 198 | 535 | 389 | 838 | 471 | 24.7 |
| 7 | 1.1 | 106 | 2,286 | 298 | 2,474 | 376 | 648 | 361 | 26.9 |
| 8 | 0.0 | 101 | 507 | 194 | 225 | 381 | 603 | 399 | 17.0 |
| 9 | 0.0 | 102 | 602 | 213 | 240 | 387 | 797 | 420 | 22.6 |

Runs 1 and 2 failed the limit of 10 s. Run 4 lost no more than 0.4 cores, but its nodes spent up to a third more in the kernel than those of 5 and 6.
So did run 7's. Each was the first on a new VM. In all nine, markets that stayed passed their 250 ms at both losses.

## The table
This is run 6, the middle one of runs 4 to 6. [The columns and the least](#method) are as before. The loop is the middle node's and the busiest's, and the turn and the sync are the busiest's.

| Phase | Least | p50 | p99 | p99.9 | Goal | Computing, cores | In the kernel | Waiting for a core | Load and relay | Idle | Loop, % | A turn | Sync |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Calm, 3 to 19 s | 36 to 71 | 84 | 114 | 125 | 150 | 7.8 | 3.6 | 3.8 | 5.0 | 15.1 | 43, 49 | 1.8 | 1.1 |
| Burst, 20 to 25 | 36 to 71 | 104 | 176 | 197 | 250 | 11.6 | 4.4 | 4.4 | 7.2 | 8.1 | 62, 91 | 3.8 | 1.9 |
| North dies | 288 | 121 | 390 | **433** | 400 | | | | | | | | |
| It is down, 35 to 42 | 51 to 101 | 122 | 139 | 146 | | 5.5 | 2.6 | 3.5 | 3.6 | 19.9 | 42, 49 | 2.0 | 1.1 |
| It returns, 43 to 50 | 36 to 71 | 90 | 190 | **217** | 150 | 9.5 | 4.0 | 4.6 | 4.9 | 12.8 | 43, 61 | 1.1 | 1.7 |
| Burst, 50 to 55 | 36 to 71 | 124 | 218 | 232 | 250 | 13.0 | 4.3 | 7.9 | 7.5 | 6.6 | 61, 86 | 4.9 | 2.8 |
| South is wiped in a burst | 288 | 134 | 764 | 971 | 1,000 | 8.4 | 3.1 | 3.3 | 6.2 | 13.4 | 56, 92 | 8.9 | 2.3 |
| It rebuilds, 93 to 110 | 36 to 71 | 98 | 198 | 223 | 250 | 9.5 | 4.1 | 4.8 | 5.3 | 12.4 | 45, 57 | 2.0 | 1.5 |
| Burst in the rebuild | 36 to 71 | 120 | 535 | **550** | 250 | 12.8 | 4.4 | 7.8 | 7.4 | 6.9 | 56, 91 | 6.2 | 2.7 |

## Why the last were last
- **After the loss in a burst: more work on one node.** The new hot owner has every entrance's work and 0.4 s of backlog, while 13 cores idle. Its profile has few reads.
- **That owner has restarted, so its table of totals is not known to be whole.** Only markets that were large at the restart are recounted. So each new account is looked for in every layer of the filter, which was about 15% of the shard's time. The same holds in the second and fourth bursts.
  Those probes are now prefetched. In quiet runs the worst burst then fell from 336 and 535 ms to 225 and 240, although the builds were not timed alternately. A market that has only its creation at a restart could simply count as whole.
- **In the rebuild, the hot shard comes last,** since it is the largest, and the second copy waits for the first. So its replicas in South are loaded in the middle of the burst.
- **When North returns,** its catching up costs two seconds of slow bets in both regions, which is not traced. Handing the hot shard home costs 2,500 more, and 1,000 is all that the limit allows.
- **With cores stolen, the loop loses them too.** Its turns pass 10 ms, the line fills, and refused bets lose their place.

## What to try, in order
1. Split a hot market's work among cores, or keep entrances off its owner. Nothing smaller is left in [its profile](the-aide.md#what-is-left).
2. Rebuild the busiest shard first.
3. Trace the funded day's collapse, and the two seconds after a return.

## Other drills
Each ran three times on the same kind of VM. Those of `69751755` still had [the loop's priority](the-aide.md#what-failed). The nodes of `f1015449` took the same load, in turn.

| Drill | `f1015449` | Today | At |
| --- | --- | --- | --- |
| `peak`: p50, p99.9, µs | 42.6, 70, 76; 41.8, 55, 60; 42.0, 60, 57 | 44.1, 56, 62; 44.1, 59, 59; 42.7, 54, 60 | `04dd8853` |
| With deadlines | 84, 106, 67; 82, 94, 56; 84, 97, 64 | 77, 90, 57; 77, 94, 59; 62, 91, 57 | `69751755` |
| One market, offered 500,000: p99.9 | 3,574; 3,553; 4,571 | 237; 1,247; 222 | `69751755` |
| Capped, offered 300,000 | 2,486; 2,742; 3,109 | 255 (void); 207; 144 | `69751755` |
| Funded peak: p99.9, µs | | 156, 112 (void); 184, 90; 128, 86 | `69751755` |
| With limits | | 150, 110 (void); 126, 92; 186, 94 | `69751755` |
| `region-loss`: p99.9 around it | | 340 (void); 314; 336 | `04dd8853` |
| `overload --times 1.2`: refused, longest wait | | 508,000, 3,451 (void); 377,000, 3,596; 142,000, 2,296 | `04dd8853` |

So the plain peak costs what it did in `f1015449`, and its median is 1 to 2 ms longer.

## The first table
2027-01-10. **The big day misses its limits, and one loop is why.** In a burst the machine has 6 to 8 idle cores, while the busiest loop works 84 to 88% of the time and its line grows to seconds.

### Method
`homeward drill big-day` at `9988b18f`, with defaults: 15 million plain bets in 120 s, on 4+4+3 nodes that share one 32-core AMD EPYC VM with the load and the relay. Every answer was right.
The accounts are not funded, and the nodes had no machines of their own. **The table is of one run.** In the only other that finished, the VM's host took 20 of the 32 cores, and the median wait was 78 s. Its audit passed too.
Three more, two of them on a busy host, were cut off at 260 s with no report.

A script read `/proc` twice a second, and each node's `/metrics` once a second.

- **Computing** and **in the kernel** are the nodes' user and system time. The second is mostly sending and receiving.
- **Waiting for a core** sums `schedstat` over their threads.
- **Loop** is the rate of `homeward_turn_seconds_sum`, and **sync** the mean of `homeward_sync_seconds`. **Line** is each node's highest `homeward_line_wait_seconds`. Each gives the middle node, and then the worst.
- p50 is that of the phase's middle second. p99 and p99.9 are those of its worst.

### The table
Times are in ms.

| Phase | Least | p50 | p99 | p99.9 | Goal | Computing, cores | In the kernel | Waiting for a core | Load and relay | Idle | Loop, % | A turn | Sync | Line |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Calm, 3 to 19 s | 36 to 71 | 105 | 131 | 139 | 150 | 8.6 | 3.6 | 4.1 | 5.8 | 13.3 | 42, 56 | 1.2, 2.1 | 1.1, 1.2 | 0, 0 |
| Burst, 20 to 25 | 36 to 71 | 177 | 1,028 | **1,064** | 250 | 11.9 | 4.0 | 8.6 | 7.2 | 8.4 | 56, 86 | 2.4, 9.1 | 2.2, 2.9 | 0, 431 |
| North dies, 32 to 35 | 288 | 125 | 420 | **491** | 400 | 6.3 | 2.7 | 3.5 | 4.6 | 17.3 | 44, 59 | 1.6, 2.3 | 1.1, 1.1 | 0, 0 |
| It is down, 35 to 42 | 51 to 101 | 126 | 156 | 173 | | 6.1 | 2.6 | 3.5 | 4.1 | 18.8 | 46, 62 | 1.6, 2.3 | 1.1, 1.2 | 0, 0 |
| It returns, 43 to 49 | 36 to 71 | 107 | 225 | **253** | 150 | 10.4 | 3.9 | 4.9 | 5.8 | 11.2 | 45, 62 | 1.2, 2.3 | 1.3, 1.5 | 0, 0 |
| Burst, 50 to 55 | 36 to 71 | 209 | 2,208 | **2,257** | 250 | 12.4 | 4.0 | 9.6 | 7.1 | 8.0 | 56, 84 | 2.3, 7.9 | 2.3, 3.0 | 0, 1,749 |
| Calm, 60 to 79 | 36 to 71 | 106 | 156 | **178** | 150 | 10.5 | 3.7 | 4.4 | 6.1 | 11.0 | 43, 58 | 1.3, 2.2 | 1.3, 1.4 | 0, 0 |
| South is wiped in a burst, 82 to 85 | 288 | 851 | 1,944 | **2,318** | 1,000 | 9.9 | 3.1 | 4.1 | 7.2 | 10.8 | 65, 73 | 2.5, 3.0 | 2.1, 2.3 | 827, 858 |
| It rebuilds, 93 to 109 | 36 to 71 | 107 | 181 | 208 | 250 | 11.7 | 4.1 | 5.4 | 5.6 | 10.0 | 43, 65 | 1.1, 2.5 | 1.5, 2.4 | 0, 0 |
| Burst in the rebuild, 110 to 115 | 36 to 71 | 375 | 2,941 | **2,972** | 250 | 14.5 | 3.9 | 10.7 | 6.9 | 6.4 | 56, 88 | 2.3, 9.7 | 3.0, 5.9 | 499, 2,959 |

Over the whole day p50 was 119, p99 1,699 and p99.9 2,546. The goals are for 10 s together, so a worst second is harsher: by that measure the first loss had 419, and the second 1,983.

**The least** is one round trip and a sync: 35 + 1, or 50 + 1 to the witness. A bet whose deadline needs fresh readings of the clocks pays a second round trip. For a loss it is [the failover's roofline](changes-of-owner.md).

### Why the last were last
- **In a burst: more work on one node.** 69 to 76% of the bets over 150 ms were on the hot market, which has 60% of the traffic. In the first two bursts the middle node had no line at all.
  The busiest loop's turns grow from 2 ms to 9. We take it for the hot market's owner, which also serves its share of calls and reads, and follows other shards.
- **A burst of 2 s hides this.** With `--duration 48s`, the worst second of a burst with no fault was 208 to 283 ms, in two runs at `d6d0c50c`. At full length the waits rise sharply from the third to the fifth second. What tips them is not traced: hedges begin at 120 ms, and so add work just then.
- **In the rebuild, one node is out of threads.** `north-2` used 3.4 to 3.7 cores of the 4 that it may, before the last burst and throughout it. Others used 1 to 2.6. So its background work did not visibly give way.
- **In the calm, bets wait for the network,** and not for the machine. A p50 of 105 is three round trips, where two should do. At a three-hundredth of the load it is 77. We have not accounted for the other 28 ms.
- **Threads wait for a core while cores are idle:** 4 cores' worth in the calm, and 9 to 11 in a burst. The disk is never more than 6 ms of an answer.

### What to try, in order
1. Take the entrance's work, and the following of other shards, off the loop that owns a hot market.
2. Find what `north-2` spends in a rebuild.
3. Trace one calm bet, hop by hop.
4. Give each node a machine. The question for that run: do the waits for a core, and the collapse in a long burst, come from sharing one kernel?
