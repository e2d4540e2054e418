# The periods of turns

2027-01-10. **Stands.** It replaces the rule by which [rests](rests.md) were chosen.

- **Decision:** a busy loop takes turns every half beat once it works for 45% of its time, and every beat at 70% or if it is woken late. It is judged every 25 ms. Two beats come only after a second of late wakes.
- **The number:** with a period of one beat from its start, the big day's first burst had a p99.9 of 330 and 370 ms on a quiet host. Under the old rule it had 1.1 and 2.3 s.
- **Price:** between bursts the median bet waits about 5 ms longer.

## The problem
On one machine the burst is bound by the CPU of all its processes together, and it falls off a cliff. Once bets take over 120 ms their clients send them through the other region too, and there are twice as many.
Half of a loop's time went on turns and frames. The old rule rested only after 100 ms of late wakes, by when the hedges had begun, and 100 ms later it went on to two beats, which made every bet late.

## The options
Each run is the first 12 s of `drill big-day --duration 48s` at full scale, ended before its first fault, and so **not audited**. Its burst lasts 2 s. The variants ran in turn, three times, on a VM of 32 cores.
A figure in brackets is from a run in which the host stole over a core.

| At `b32d0b82`, with the line | Nodes' cores, calm | Calm p50, ms | The worst second's p99.9 in the burst and the 2 s after it |
| --- | --- | --- | --- |
| The old rule | (14.7), 15.3, 15.6 | (110), 104, 99 | (1,807), 1,132, 2,342 |
| That, and at least half a beat | (14.1), 14.0, 14.1 | (105), 100, 99 | (1,179), 1,585, 1,065 |
| Always half a beat | 13.9, (14.4), 14.0 | 101, (102), 99 | 1,166, (2,861), 1,458 |
| Always one beat | (12.8), 12.2, 12.0 | (112), 111, 111 | (1,546), 329, 370 |
| Always half a beat, and almost no collections | 18.9, 15.1, 15.2 | 350, 102, 100 | 7,602, 1,284, 1,940 |

The last three also gave answers out from another goroutine. Without collections every allocation is a page fault, and those cost more than the collector does.

The second table also has cheaper single calls, and no round trip for a forwarded bet's deadline. The host stole 2 to 8 cores in two rounds of three, and then nearly every variant collapsed. This is the quiet round, so each figure is one run.

| At `bc17af8b` | Nodes' cores, calm | Calm p50; p99.9 | The burst's worst second |
| --- | --- | --- | --- |
| **The new rule** | 12.6 | 106; 144 | 300 |
| Always one beat | 11.5 | 107; 154 | 287 |
| The new rule, in a profile-guided build | 12.3 | 105; 146 | 284 |

Always one beat would add 15 ms to the peak's median too, where there is CPU to spare.

## What else was tried on the hot loop
Times are from `BenchmarkBets` on a busy machine, in ns a bet at the owner, plain and capped. Its profile is flat, and the largest part is waiting for memory.

| Change | By itself | Kept |
| --- | --- | --- |
| A link in memory has its record's offset | The search of an entry for a hedged bet was a quarter of the loop in one profile | Yes |
| Filters grow eightfold and then fourfold, so three million keys need 7 layers and not 12 | 1,480 and 2,680 became 1,470 and 2,620 | Yes |
| Prefetch instructions, four bets ahead, in place of loading a group's lines at once (`583c320b`) | 1,580 and 2,250 became 1,670 and 2,440 | No. We guess that the misses are in the TLB, and stall a prefetch too |
| Huge pages for the first GiB of the heap | One market at 200,000 a second took 16.1 µs a bet, against 15.0. One run each | No. Clearing a fresh page cost more than was saved |
| A profile-guided build | 10% in the benchmark that it was trained on, and 3% of the big day's CPU | Not yet. It doubles the time of a build, and its profile goes stale |
| Answers given out by another goroutine | Offered 550,000 a second, one market decided 337, 414 and 404 thousand, against 335, 354 and 421 | No sure gain |

So one market is no faster than it was with [slabs](slabs.md), and still far from a million bets a second.

## When to decide again
On separate machines, where the relay and the load take no cores. If the peak's median passes 43 ms because its hot owner rests, raise the 45%.
