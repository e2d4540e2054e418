# What the fixes after `2920495c` cost

2027-01-09. **Stands.**

- **Decision.** Keep every fix. Each page in [bugs/](bugs/README.md) has its own cost.
- **The number.** At the peak the median is 0.2 to 0.8 ms later, and p99.9 is 7 to 11 ms later. A region's loss is unchanged.
- **Price.** That tail, and 3 to 17% more CPU for a bet. An upgrade from `2920495c` also [replays each node's whole log](bugs/a-rebuild-joins-two-runs.md).

## The timing

Three runs of each, alternated, on a 32-core virtual machine that ran nothing else. Times are in milliseconds unless they say otherwise. No run had a wrong answer.

| | `2920495c` | `38a5152f` |
| --- | --- | --- |
| `drill peak --duration 15s`: p50 | 42.0, 42.2, 41.7 | 42.8, 42.4, 42.0 |
| p99.9 | 57, 53, 52 | **68**, 60, **61** |
| CPU seconds a million bets | 64, 65, 56 | 76, 68, 65 |
| The largest node, MB | 449, 445, 449 | 452, 442, 436 |
| `drill region-loss --duration 20s --fault-at 6s --outage 5s`: recovery, s | 0.40, 0.42, 0.44 | 0.43, 0.39, 0.41 |
| Markets that stay: p99 in the worst second | 179, 179, 178 | 178, 179, 178 |
| p99.9 around the loss | 359, 370, 400 | 405, 359, 381 |
| Seconds for which the machine's cores waited for its host's | 39, 42, 4 | 67, 10, 2 |

The tail and the CPU were worse in each of the three pairs, and two runs miss the goal of 60 ms. The host was uneven, so the sizes are rough.
We did not time the fixes one by one. These touch a bet's path: [the index's checks](bugs/a-long-row-spoils-the-index.md), [stops](bugs/a-reopen-ends-another-suspension.md), the decoding of HTTP/2 headers,
and [the file in which a node keeps what its peers have shown](bugs/evidence-of-a-commit-is-forgotten.md), which a busy node writes every 5 s. That write is our first guess for the tail.

Later commits were not timed. Of those, the numbering of tokens adds a lookup to each call.
