# What the fixes after `2920495c` cost

2027-01-09. **Stands.**

- **Decision.** Keep every fix. Each page in [bugs/](bugs/README.md) has its own cost.
- **The number.** At `d6ee7a91` the peak's waits are unchanged. After a region's loss, bets are taken again 12 to 69 ms later.
- **Price.** About 9% more CPU. An upgrade from `2920495c` also [replays each node's whole log](bugs/a-rebuild-joins-two-runs.md).

## The first timing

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

## The second timing

The same drills, after one untimed run of each build, on a quieter host. By then [every write was metered](places-and-turns.md), and an idle disk moved its mark. No run had a wrong answer.

| | `2920495c` | `d6ee7a91` |
| --- | --- | --- |
| The peak: p50 | 41.8, 41.7, 41.8 | 41.9, 41.7, 42.0 |
| p99.9 | 55, 59, 53 | 54, 54, 55 |
| A region's loss: recovery, s | 0.40, 0.39, 0.37 | 0.41, 0.41, 0.44 |
| p99.9 around the loss | 378, 382, 349 | 378, 385, 427 |
| The whole machine's CPU seconds for both drills, with their load and audit | 530, 541, 537 | 572, 585, 606 |
| Seconds for which its cores waited for its host's | 2, 7, 1 | 2, 2, 2 |

The longer tail did not come back, although nothing was done about it. So the first timing's host probably made it, and our guess was wrong.

## The third timing

With `--not-after 5s`, at the lengths that [the manual](../docs/performance.md#the-peak) gives. The host was busy, so no difference stands out from its noise. No run had a wrong answer.

| | `2920495c` | `c1519b76` |
| --- | --- | --- |
| The peak: p50 | **63.0**, 42.3, 44.0 | 48.7, 42.9, 41.9 |
| p99.9 | **288**, 57, 84 | 73, 66, 62 |
| CPU seconds a million bets | 73, 67, 80 | 83, 79, 65 |
| A region's loss: recovery, s | 0.42, 0.39, 0.37 | 0.38, 0.40, 0.41 |
| p99.9 around the loss | 392, 373, 359 | 364, 385, 382 |
| Markets that stay | 177, 179, 178 | 191, 185, 181 |
| The funded peak: p50, and p99.9 | Not run | 142, 85.4, 84.0, and 305, 135, 148 |
| Its CPU seconds a million bets | | 131, 135, 131 |
| A funded loss: recovery, s | | 0.48, 0.58, 0.51 |
| p99.9 around it, and the bets that stay | | 432, 508, 472, and 237, 270, 232 |
| A halt | | 124, 121, 134 |
| Seconds for which the cores waited for the host's | 114, 184, 17 | 450, 37, 9, in runs three times as long |

A halt took 53 to 74 ms at `1aaa1867`. We did not time one at `2920495c`, so we cannot say which change added that.

## Overload

The manual's drills, alternated. The three runs of a cell are in order.

| | `2920495c` | `5982eab8` |
| --- | --- | --- |
| `overload --times 10`: capacity, thousands a second | 198, 336, 321 | 250, 389, 221 |
| Decided in time, of that | 53, 81, 78% | 82, 57, 103% |
| p99.9 to be refused | 2,488, 57, 310 | 73, 141, 61 |
| Changes of owner | 7, 0, 0 | 0, 0, 0 |
| `hot-surge --times 3`: decided in time | 84, 95, 89% | 88, 83, 89% |
| `token-surge --times 3`: decided in time | 95, 94, 78% | 79, 63, 100% |

The last row compares [two different loads](places-and-turns.md).

## The widest markets

`drill widest-markets` ran three times at the full peak, at `ad74d25c`. Each run had 2.7 million bets audited, with none wrong and no limit on time missed.
Bets were taken again after 0.46, 0.38 and 0.39 s, and the markets that stayed had a p99 of 179, 177 and 177 ms.

## Behind the proxies

At `f41463ff`, `TestCallersWhoMisbehaveDelayNoBet` kept p99.9 under 400 ms in three runs of three, behind nginx and behind HAProxy.
