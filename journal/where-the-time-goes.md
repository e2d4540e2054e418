# Where the time goes

2027-01-10. **The big day misses its limits, and one loop is why.** In a burst the machine has 6 to 8 idle cores, while the busiest loop works 84 to 88% of the time and its line grows to seconds.

## Method
`homeward drill big-day` at `9988b18f`, with defaults: 15 million plain bets in 120 s, on 4+4+3 nodes that share one 32-core AMD EPYC VM with the load and the relay. Every answer was right.
The accounts are not funded, and the nodes had no machines of their own. **The table is of one run.** In the only other that finished, the VM's host took 20 of the 32 cores, and the median wait was 78 s. Its audit passed too.
Three more, two of them on a busy host, were cut off at 260 s with no report.

A script read `/proc` twice a second, and each node's `/metrics` once a second.

- **Computing** and **in the kernel** are the nodes' user and system time. The second is mostly sending and receiving.
- **Waiting for a core** sums `schedstat` over their threads.
- **Loop** is the rate of `homeward_turn_seconds_sum`, and **sync** the mean of `homeward_sync_seconds`. **Line** is each node's highest `homeward_line_wait_seconds`. Each gives the middle node, and then the worst.
- p50 is that of the phase's middle second. p99 and p99.9 are those of its worst.

## The table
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

## Why the last were last
- **In a burst: more work on one node.** 69 to 76% of the bets over 150 ms were on the hot market, which has 60% of the traffic. In the first two bursts the middle node had no line at all.
  The busiest loop's turns grow from 2 ms to 9. We take it for the hot market's owner, which also serves its share of calls and reads, and follows other shards.
- **A burst of 2 s hides this.** With `--duration 48s`, the worst second of a burst with no fault was 208 to 283 ms, in two runs at `d6d0c50c`. At full length the waits rise sharply from the third to the fifth second. What tips them is not traced: hedges begin at 120 ms, and so add work just then.
- **In the rebuild, one node is out of threads.** `north-2` used 3.4 to 3.7 cores of the 4 that it may, before the last burst and throughout it. Others used 1 to 2.6. So its background work did not visibly give way.
- **In the calm, bets wait for the network,** and not for the machine. A p50 of 105 is three round trips, where two should do. At a three-hundredth of the load it is 77. We have not accounted for the other 28 ms.
- **Threads wait for a core while cores are idle:** 4 cores' worth in the calm, and 9 to 11 in a burst. The disk is never more than 6 ms of an answer.

## What to try, in order
1. Take the entrance's work, and the following of other shards, off the loop that owns a hot market.
2. Find what `north-2` spends in a rebuild.
3. Trace one calm bet, hop by hop.
4. Give each node a machine. The question for that run: do the waits for a core, and the collapse in a long burst, come from sharing one kernel?
