# What the fixes cost

2027-01-05. **Stands.**

- **Decision.** Keep every fix in [bugs/](bugs/README.md). Each page there has its own cost.
- **The number.** At the peak and in a region's loss, the medians are within the range of `73b537c`, or within a few milliseconds of it.
- **Price.** In an overload on one core, a bet is told of its fate after up to 2 to 4 s, where it took 0.4 to 1.1, and 20 to 45% fewer are decided in time. A bet with a `notAfter` waits [one round trip longer](bugs/frozen-owner-judges-deadlines.md).

## The timing

Three runs of each, alternated, on a 32-core machine that ran nothing else. Times are in milliseconds unless they say otherwise.

| | `73b537c` | `01f632f` |
| --- | --- | --- |
| `drill peak --duration 15s`: p50 | 47.7, 47.8, 47.2 | 47.7, 47.5, 47.5 |
| p99.9 | 61, 61, 57 | 60, 58, **96** |
| CPU seconds a million bets | 71, 75, 63 | 72, 70, 68 |
| `drill region-loss --strict`: exit status | 0, 0, 0 | 0, 0, 0 |
| Recovery, s | 0.44, 0.42, 0.43 | 0.40, 0.44, 0.43 |
| Markets that stay: p99 in the worst second | 179, 179, 181 | 183, 178, 180 |
| p99.9 around the loss (`fault_p999_ms`), which `--strict` does not judge | 404, 409, 407 | 380, 416, 414 |

We did not trace the one p99.9 of 96 ms. `01f632f` had a change to the rule for load that has been undone since. Three runs from before it, at `6f9dd51`, gave a p99.9 of 57 to 59,
a recovery of 0.37 to 0.41 s, and 178 to 181 for the markets that stay.

The overload pays for [a rule for load that follows the path](bugs/slow-answers-shut-the-window.md). `0446693` has that rule, without the ceiling.

| `drill overload --scale 0.5 --shards 4 --cores 1 --duration 20s` | `73b537c` | `0446693` |
| --- | --- | --- |
| Longest wait, s | 0.76, 0.51, 0.89 | 3.8, 6.3, 6.0 |
| p99.9 of the wait to be told | 606, 452, 716 | 3,471, 5,636, 5,992 |
| Decided in time, thousands a second | 29, 34, 33 | 12, 17, 17 |
| Changes of owner | 0, 0, 0 | 11, 4, 13 |

## With protocol 9

The same drills again, with the fixes that came after those above, and [a ceiling](bugs/overload-on-starved-cores.md) on the SDK's windows.

| | `73b537c` | `5fdea5e` |
| --- | --- | --- |
| The peak: p50 | 48.4, 47.7, 47.6 | 47.9, 47.7, 47.5 |
| p99.9 | 64, 59, 58 | 59, 59, **84** |
| CPU seconds a million bets | 82, 75, 72 | 79, 73, 69 |
| `drill region-loss --strict`: exit status | 0, 0, 0 | 0, 0, 0 |
| The overload: p99.9 of the wait to be told | 613, 635, 594 | 1,408, 2,003, 2,449 |
| Decided in time, thousands a second | 35, 39, 42 | 25, 20, 22 |
| Changes of owner | 0, 0, 2 | 4, 4, 13 |
| Back to normal after the surge, s | 6.1, 6.1, 2.3 | Not within the run, 5.9, not within the run |

We kept only the verdict of the region's loss, and not its figures. For the second time, one run of three had a higher p99.9 at the peak, which we did not trace.

## With protocol 10

| | `73b537c` | `a1ac225` |
| --- | --- | --- |
| The peak: p50 | 47.6, 47.4, 47.2 | 47.3, 47.4, 47.3 |
| p99.9 | 62, 59, 59 | 58, 56, **89** |
| CPU seconds a million bets | 94, 91, 88 | 86, 91, 88 |
| `drill region-loss --strict`: exit status | 0, 0, 0 | 0, 0, 0 |
| Recovery, s | 0.43, 0.42, 0.41 | 0.41, 0.41, 0.41 |
| Markets that stay: p99 in the worst second | 182, 179, 179 | 181, 179, 179 |
| p99.9 around the loss | 407, 392, 389 | 388, 397, 385 |
| The overload: p99.9 of the wait to be told | 358, 573, 557 | 2,425, 2,021, 2,353 |
| Decided in time, thousands a second | 37, 30, 33 | 28, 24, 14 |

For the third time, one run of three had a higher p99.9 at the peak, and none of `73b537c` has. We have not traced it.

## After the testers' finds

| | `73b537c` | `397b781` |
| --- | --- | --- |
| The peak: p50 | 47.9, 51.4, 47.3 | 47.5, 47.6, 47.9 |
| p99.9 | 65, **125**, 57 | 59, 58, **90** |
| CPU seconds a million bets | 75, 83, 66 | 70, 71, 75 |
| `drill region-loss --strict`: exit status | 0, 0, 0 | 0, 0, 0 |
| Recovery, s | 0.38, 0.41, 0.42 | 0.39, 0.42, 0.43 |
| Markets that stay: p99 in the worst second | 179, 180, 178 | 182, 179, 181 |
| p99.9 around the loss | 366, 384, 403 | 370, 402, 408 |
| The overload: p99.9 of the wait to be told | 562, 590, 1,056 | 4,055, 2,294, 2,084 |
| Decided in time, thousands a second | 40, 28, 44 | 22, 21, 26 |
| Changes of owner | 0, 0, 0 | 3, 11, 9 |

The 125 ms came while the machine's host was busy. The 90 did not, and is again in the third run.

## With protocol 11

| | `73b537c` | `8dd8d95` |
| --- | --- | --- |
| The peak: p50 | 47.6, 47.5, 47.2 | 47.7, 47.6, 47.7 |
| p99.9 | 63, 58, 57 | 58, 58, **83** |
| CPU seconds a million bets | 69, 69, 63 | 71, 69, 72 |
| `drill region-loss --strict`: exit status | 0, 0, 0 | 0, 0, 0 |
| Recovery, s | 0.42, 0.43, 0.40 | 0.41, 0.43, 0.43 |
| Markets that stay: p99 in the worst second | 177, 182, 179 | 181, 178, 179 |
| p99.9 around the loss | 394, 397, 385 | 389, 416, 416 |
| The overload: p99.9 of the wait to be told | 432, 496, 584 | 1,848, 3,209, 1,903 |
| Decided in time, thousands a second | 36, 33, 38 | 30, 29, 26 |
| Changes of owner | 0, 0, 0 | 6, 6, 1 |

The higher p99.9 is in the third run once more, and is still not traced.

## Does it come back after a surge?

It does. That drill cannot tell, because its ordinary load of 15,000 bets a second already fills the one core: both builds refuse bets and pass 400 ms before the surge too, and one such bet ends "normal".
So we ran it for 40 s, with a surge from 5 to 12 s, on one core and on two (at `--scale 0.6`), with the data in memory. Each figure is one run.

| | `73b537c` | `f39fe68` |
| --- | --- | --- |
| Two cores: back to normal, s | 0.0, 0.0 | 0.2, 0.0 |
| p99.9 of the wait to be told | 727, 1,007 | 813, 1,041 |
| Decided in time, thousands a second | 84, 93 | 79, 89 |
| One core: whole seconds after the surge until one with no refusal | 1, 1 | 3, 1 |
| Bets refused in the 5 s before the surge | 2,484, 1,436 | 8,330, 3,589 |
| And in the last 25 s | 3,882, 8,739 | 2,242, 6,045 |
| "Back to normal", s | 26.8, 24.8 | 26.4, 24.2 |

So nothing was changed. `TestAStarvedShardIsBackToNormalOnceItsBacklogIsGone` holds the rule to that in simulated time.

## When to decide again

If an operator needs a surge refused within the 400 ms. Neither rule did that.
