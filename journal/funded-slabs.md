# Funded slabs

2027-01-10. **Stands, and missed its goal** of 60 µs a funded bet.

- **Decision.** A bet that waits for its debit stays in its slab, a relayed call stays in bytes, a node gathers all its replicas' errands before it routes them, and an open transfer keeps its record packed.
- **The number.** Starting calls fell from 21 to 17 µs a bet, and the collector's workers from 3.9 to 2.7. The largest node shrank from 515 to 485 MB.
- **Price.** None that we saw, but the nodes' CPU did not fall: 156 µs before and after, under the profiler.

## Where the time goes
The runs are those of [free readings](free-readings.md#what-it-gains), which the later build has too. These are the medians of three profiles of the six nodes, in µs a bet. The least is an estimate.

| | Before | After | Least |
| --- | ---: | ---: | ---: |
| **The loop** | **102** | **103** | **20** |
| … applying: three records at each of four replicas | 21 | 22 | 5 |
| … starting calls: a bet twice and a debit once, more if they are forwarded | 21 | 17 | 4 |
| … reading and decoding frames | 15 | 15 | 3 |
| … taking them in, Raft and ticks | 12 | 13 | 3 |
| … writing frames | 15 | 16 | 3 |
| The index and the log, behind the loop | 14 | 16 | 6 |
| The collector's workers | 3.9 | 2.7 | 1 |
| System calls, wherever they are | 25 | 28 | 7 |

**Each loop was busy all of the time, in both builds.** We think that what the calls saved went on more turns, each with fewer bets and as many frames. We did not count them. The readings of the clock may have added some.
We had taken the copies of 400 bytes for the cost. They were about a twentieth of it. A shard's entry has about ten records, so little of a turn's work finds its memory in the cache.

The four changes were not timed one by one. A `Transfer` fell from about 400 bytes to 136.

## Fewer seals and looks
`drill peak --funded --not-after 5s --accounts 200000 --markets 20000 --duration 5s` at `a72402d0`, in turn on another VM, with no profiler. We changed only `maxPrompts`, and whether a node is ever `hurried`, as relayed debits make it.
The host stole 3.3% from the first run of the first row, and 1.6% from that of the second.

| Prompted seals in a beat; looks | CPU µs a bet | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| **3; 4, as it is** | 125, 105, 104 | 103, 95, 95 | 214, 131, 189 |
| 1; 4 | 115, 102, 97 | 100, 97, 96 | 167, 135, 134 |
| 0; 4 | 113, 103, 98 | 99, 97, 96 | 160, 145, 140 |
| 3; fewer | 108, 105, 101 | 96, 95, 94 | 167, 141, 135 |
| 1; fewer | 103, 99, 96 | 98, 97, 96 | 141, 142, 133 |
| 0; fewer | 103, 100, 97 | 97, 96, 95 | 135, 132, 131 |

One prompt saves about 5% of the CPU, and costs 1 to 2 ms at the median. None is kept: both rules are there for plain bets, which we did not time with them.
The median is 8 ms over that of `f3baf5de` on its VM. We have not found whether the machine or the code did that.

## Not built
| Option | Why not |
| --- | --- |
| Errands encoded where they are made, with no `Call` between | It saves one copy, in the cache |
| Slices in place of the maps of stamps, flows and drafted accounts | 1% each, in a profile |
| Relayed answers that keep their record's bytes | The wire has another base for its times, so it would wait for a protocol |

## Decide again if
The loop takes fewer turns. Until then, less work for each bet shortens the wait a little, and saves no CPU.
