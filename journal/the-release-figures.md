# The release's figures

**Stands.** These are the runs behind [the manual's figures](../docs/performance.md). None was dropped or repeated for its result.

- **Decision:** time short runs of several builds in turn, on one VM, and give the host's steal with each.
- **The number:** the peak's median is 41.8 ms, against 47.6 at `ccb1f64`, 77 at `51ba0c2` and 91 on PostgreSQL.
- **Price:** 8 s is too short for a steady p99.9, and most other figures are of one run.

Each section had a fresh VM of 32 AMD EPYC cores, on which we first wrote to 32 or 48 GB of memory. Steal is from `/proc/stat`, over a whole command with its set-up and audit.
Each build's drill ran its own load, and `callcost` gave both builds the same clients. No audit found a violation or an unanswered request. Waits are in ms.

## A rehearsal, at `2554c520`
The peak's p50, p99.9 and CPU seconds a million were 42.0, 57.0 and 66; at `ccb1f64` 48.0, 58.0 and 76; at `51ba0c2` 76, 127 and 192; on PostgreSQL 94, 176 and 30.
Idle nodes took 0.55 cores against 0.92. Around a region's loss p99.9 was 368. With no steal, `overload --times 3` found a capacity of 397,000, decided 99% of it in time, and refused within 23 ms.

## The peak and a region's loss, at `6829cd45`
That build still had two changes to queues and to capped markets' totals, which `22f11b03` took back.

| | p50 / p99 / p99.9 of steady bets | CPU s a million | Steal, % |
| --- | --- | --- | --- |
| Peak | 41.8/47.9/54.8; 42.0/48.9/57.2; 41.8/48.7/63.6 | 61.3, 68.6, 60.4 | 0.3, 3.8, 0.1 |
| `ccb1f64` | 47.6/54.2/57.7; 47.6/54.6/60.7; 47.7/54.4/58.0 | 72.1, 74.1, 76.3 | 0.1, 3.6, 0.3 |
| `51ba0c2` | 76.7/122/143; 77.1/109/140; 76.6/118/140 | 191, 188, 191 | 0.9, 4.5, 2.3 |
| PostgreSQL | 91.0/152/162; 95.8/165/175; 90.6/152/165 | 28.1, 31.4, 27.5 | 0, 0, 0 |
| Its bets that entered beside the primary | 71.5/119/127; 75.9/132/141; 71.0/120/131 | | |
| Loss | 42.7/94/364; 42.8/95/391; 42.9/100/355 | 45.5, 47.8, 47.2 | 0.1, 0.2, 0.1 |
| `ccb1f64` | 49.4/124/414; 49.3/125/370; 49.4/125/402 | 53.5, 51.3, 53.2 | 0.1, 0.2, 0.1 |
| `51ba0c2` | 58.4/125/883; 58.8/131/879; 58.4/126/870 | 128, 128, 128 | 0.2, 0.4, 0.5 |

The median and the CPU are better than `ccb1f64`'s. The ranges of p99.9 overlap, at the peak and around the loss, so these runs show no gain there.

## The big day and idle nodes, at `22f11b03`
The manual has both days and all six idle runs, each of 4 s. This is the p99.9 of all bets in each 10 s:

- Scale 1: 93, 100, 5,837, 445, 196, 7,012, 99, 108, 7,442, 298, 173, 7,459.
- Scale 0.5: 75, 72, 304, 379, 202, 109, 70, 74, 581, 179, 102, 117. That is worse than [the earlier run](earlier-figures.md), and one run cannot say whether the host or the code is the cause.

## Calls, overload and one market, at `22f11b03`
This VM's host was busy: even the build took twice as long. The manual has each run of the overloads and of one market. The rehearsal's capacity was over twice this VM's.

| µs a bet | Now | `ccb1f64` |
| --- | --- | --- |
| `grpc:8:40000` | 31.9, 33.8, 34.3 | 260.5, 239.4, 218.3, with 92, 5 and 0 calls timed out |
| `grpc:512:20000` | 74.3, 87.4, 84.0 | 270.8, 234.4, 228.1 |
| `json:8:20000` | 43.8, 49.6, 44.8 | 195.4, 202.7, 200.6 |
| `json:512:20000` | 87.5, 90.4, 82.1 | 249.8, 216.7, 217.3 |
| Steal, % | 10.5, 3.1, 2.3 | 21.3, 6.2, 3.6 |

## What was not taken again
The manual marks each of these as of an earlier build. The commit is the one that first gave the figure.

| Page | Figure | Command | Commit |
| --- | --- | --- | --- |
| Performance | The links' Mbit/s, and packet loss | [On separate machines](packet-loss.md) | `ca2f22f7`, `37cfccbd` |
| | What one machine of 4 or 8 cores carries | [On separate machines](speed-on-separate-machines.md) | `8fed9463` |
| | A wiped region's catch-up | `drill region-wipe` | `10a07099` |
| | Cancels, and a file of payouts | `drill peak --cancels 0.333`, `bench/payouts.sh` | `3d4c3ad0` |
| | The five-minute peak, and a loss with JSON calls | `drill peak`, `drill region-loss` | `26cef970` |
| | A halt | `drill suspend-all`, `suspend-all-loss` | `1aaa1867` |
| | A storm of connections | `go test ./test/e2e -run Storm` | `4f2bb79e` |
| Funds | All its speeds | `drill --funded`, `make bench ONLY=wallet` | `85632755` |
| The feed | How soon a record comes, and its CPU | `drill region-loss --readers 1` | `7d9f8209` |
| SDKs | Each SDK through a region's loss | `TestSDKs` with `-measure` | `4c0c2432` |
| Load balancers | A region's loss behind proxies | [On separate machines](load-balancer.md) | `2d50cf04` |
| Exporting | Records a second | `homeward export` | `632d2fc8` |
| Volumes | Bytes and CPU for a record | `homeward load --duration 450s` | `d15928b5` |
| Overload | The wait beside a surge | [The surges](credits.md#measured) | `265caf50` |
