# The baseline

The commit tagged `baseline` is the first that does the whole job, and all later speed work is measured against it. It
is the plain version of each choice: the log and the key index are both in Pebble, a bet that enters away from its owner
waits for the owner to release it, and decisions are sealed after a fixed 2 ms.

At that commit `make test` stops at the linter, on one unused function in the process tests. The next commits use it.

## Against the final code

The baseline, `51ba0c2`, against `8fe2251`, on a 32-core AMD EPYC VM that ran nothing else: alternately, baseline first,
three times each, with no warm-up. All six runs passed their audit, with no handover. The columns are explained in the next section.

    bin/homeward drill peak --duration 15s

| Commit | Turn | Bets/s | p50 | p99 | p99.9 | Hot p50 | Hot p99.9 | Away p50 | Away p99.9 | CPU | Memory, MB | Disk |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| baseline | 1 | 59,697 | 77.4 | 170.6 | 204.3 | 79.4 | 206.5 | 82.0 | 209.5 | 204.6 | 448 | 154 |
| baseline | 2 | 59,784 | 77.0 | 131.6 | 170.2 | 78.7 | 174.0 | 81.2 | 177.5 | 191.0 | 443 | 170 |
| baseline | 3 | 59,736 | 76.1 | 124.2 | 208.1 | 77.6 | 213.1 | 80.7 | 215.2 | 189.5 | 476 | 169 |
| `8fe2251` | 1 | 59,767 | 40.0 | 43.0 | 45.6 | 40.1 | 45.8 | 40.3 | 46.2 | 134.3 | 265 | 88 |
| `8fe2251` | 2 | 59,774 | 40.2 | 43.7 | 46.7 | 40.3 | 47.2 | 40.4 | 47.0 | 134.3 | 268 | 88 |
| `8fe2251` | 3 | 59,798 | 40.0 | 43.1 | 45.7 | 40.1 | 45.7 | 40.3 | 46.3 | 134.0 | 267 | 88 |

By the medians p50 fell from 77 to 40 ms, p99.9 from 204 to 46 ms, and CPU by 30%. Two things flatter the tail's ratio. Each commit
uses its own drill, and only the later one gives nodes cores of their own. And the baseline's p99.9 is worse in these short
runs than in the 30 s ones below, where its median was 147 ms.

## Against a commit in between

The baseline is `51ba0c2`. It was timed against `d331156` on a 32-core AMD EPYC VM that ran nothing else, alternately,
baseline first, three times each, with no warm-up. A turn was the three drills below, each commit using its own drill.
All eighteen runs are here. Every one passed its audit, with no violation and nothing unanswered.

Times are in milliseconds unless marked. "Hot" is the busiest market, and "away" the bets that entered away from their
owner. CPU is that of all nodes, in seconds per million bets; memory is the largest node's; disk is bytes per bet per copy.

### The peak

    bin/homeward drill peak --duration 30s

| Commit | Turn | Bets/s | p50 | p99 | p99.9 | Hot p50 | Hot p99.9 | Away p50 | Away p99.9 | CPU | Memory, MB | Disk |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| baseline | 1 | 59,775 | 77.4 | 125.8 | 146.7 | 79.6 | 148.9 | 82.8 | 152.3 | 209.7 | 622 | 148 |
| baseline | 2 | 59,837 | 76.4 | 120.9 | 137.6 | 77.8 | 142.3 | 81.0 | 143.0 | 200.2 | 623 | 148 |
| baseline | 3 | 59,843 | 77.1 | 155.1 | 216.8 | 79.0 | 222.2 | 81.7 | 220.2 | 201.3 | 636 | 148 |
| `d331156` | 1 | 59,887 | 42.2 | 50.5 | 55.3 | 42.5 | 55.4 | 43.2 | 56.4 | 140.4 | 263 | 86 |
| `d331156` | 2 | 59,879 | 42.0 | 50.8 | 56.7 | 42.2 | 57.2 | 43.0 | 58.3 | 139.6 | 260 | 86 |
| `d331156` | 3 | 59,825 | 41.6 | 48.9 | 54.3 | 41.9 | 55.5 | 42.5 | 57.0 | 136.2 | 261 | 86 |

### A region's loss

    bin/homeward drill region-loss --duration 30s --fault-at 8s

The percentiles leave out the ten seconds after the fault, but not North's return. The bystander figure is the p99 of the
markets that did not move, in the worst of those ten seconds.

| Commit | Turn | Recovery, s | Bystander p99 | Redundant again, s | p50 | p99 | p99.9 | Hot p99.9 | Away p99.9 | CPU |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| baseline | 1 | 0.925 | 179.8 | 3.6 | 76.6 | 139.1 | 801.8 | 820.7 | 825.9 | 165.7 |
| baseline | 2 | 0.900 | 176.1 | 3.6 | 76.3 | 142.3 | 743.4 | 758.8 | 763.4 | 157.7 |
| baseline | 3 | 0.963 | 186.0 | 3.6 | 76.7 | 163.7 | 791.0 | 811.0 | 816.1 | 168.0 |
| `d331156` | 1 | 0.690 | 178.3 | 1.8 | 42.2 | 106.5 | 198.9 | 214.1 | 217.2 | 116.7 |
| `d331156` | 2 | 0.667 | 178.0 | 1.8 | 42.1 | 105.8 | 196.1 | 202.1 | 210.9 | 115.7 |
| `d331156` | 3 | 0.654 | 177.2 | 1.8 | 41.6 | 98.9 | 196.4 | 210.0 | 216.8 | 109.9 |

### 200,000 bets a second, with one copy in each region

    bin/homeward drill peak --copies 1 --rate 200000 --hot-rate 25000 --duration 10s --markets 60000

| Commit | Turn | Bets/s | p50 | p99 | p99.9 | Hot p50 | Hot p99.9 | Away p50 | Away p99.9 | CPU | Memory, MB | Disk |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| baseline | 1 | 198,328 | 77.4 | 103.6 | 119.4 | 78.4 | 121.2 | 84.3 | 123.3 | 67.8 | 353 | 122 |
| baseline | 2 | 198,234 | 76.9 | 105.6 | 124.3 | 78.7 | 127.1 | 82.3 | 126.2 | 68.8 | 362 | 121 |
| baseline | 3 | 198,201 | 76.5 | 99.9 | 121.0 | 78.4 | 125.2 | 82.5 | 123.8 | 68.1 | 346 | 121 |
| `d331156` | 1 | 198,875 | 43.7 | 50.4 | 56.2 | 45.1 | 58.2 | 43.8 | 56.6 | 38.3 | 140 | 74 |
| `d331156` | 2 | 199,131 | 43.0 | 48.3 | 50.7 | 44.3 | 51.7 | 43.0 | 51.1 | 36.0 | 139 | 74 |
| `d331156` | 3 | 198,907 | 42.8 | 47.8 | 50.1 | 43.9 | 51.1 | 42.8 | 50.3 | 35.0 | 138 | 74 |

### What changed, and what did not

By the medians, the peak's p50 fell from 77 to 42 ms, its p99.9 from 147 to 55 ms, and its CPU by 31%; at 200,000 a second
CPU fell by 47%. In none of these do the two commits' ranges overlap.

Recovery fell from 0.93 to 0.67 s, but most of that is probably a setting: the default lease went from 600 to 400 ms. The
bystanders gained nothing, at about 178 ms on both. And both commits kept up with 200,000 a second for ten seconds, so
these runs say nothing of either one's greatest throughput.
