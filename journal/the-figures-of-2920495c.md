# The manual's figures at `2920495c`

A record, and no decision. "Now" and "this build" mean that release. [Performance](../docs/performance.md) has today's figures.

## How we measure

The regions are 35 ms apart, which is the least that a bet can wait. Every run is open loop, with real syncs and TLS between nodes. A wait runs from when the bet was due, retries included.
Unless said, a figure is from one audited run on one 32-core AMD EPYC VM, which holds 3+3+1 nodes, the relay that delays their links, and the load. We first write to its memory, since the first touch of a page is slow there.
**Steal** is the share of the VM's time that its host withheld. The load's single calls wait out a node's [pushback](../docs/overload.md#what-a-client-sees) before they try again. A client that does not makes an overload worse.
All were timed before one last change, `0e435e09`, by which a busy node collects garbage up to twice as often. [Every run, with its commit](the-release-figures.md).

[Earlier figures](earlier-figures.md) cover higher rates on PostgreSQL, etcd, other faults, and up to twelve machines a region. [The archive](season.md#the-last-figures) and [funds](#funds) have their own. [`make bench`](../bench/README.md) repeats many of them.

## The peak

That is 60,000 bets a second on 200,000 markets, with 25,000 on one. Half enter away from their owner.

`homeward drill peak --duration 8s` ran three times on each build, in turn with [PostgreSQL 15](../bench/README.md#the-peers) (`make bench ONLY=postgres RUNGS=60000 QUICK=1`). Only this build's bets had `--not-after 5s`. Steal was under 5%.

| | Goal | Now | `ccb1f64` | The baseline, `51ba0c2` | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| p50, ms | 42 | 41.8, 42.0, 41.8 | 47.6, 47.6, 47.7 | 77, 77, 77 | 91, 96, 91 |
| p99.9, ms | 60 | 54.8, 57.2, **63.6** | 57.7, 60.7, 58.0 | 143, 140, 140 | 162, 175, 165 |
| CPU seconds for a million bets | Half of `ccb1f64`'s | **61, 69, 60** | 72, 74, 76 | 191, 188, 191 | 28, 31, 28 |
| An idle `homeward dev`: cores for its seven nodes | A third | **0.52, 0.48, 0.48** | 0.86, 0.88, 0.89 | | |

PostgreSQL keeps two copies, where Homeward keeps four, and has no failover. Most of Homeward's CPU is [waking threads and passing messages](the-beat.md#where-the-rest-of-the-distance-lies).
On an earlier build, one run with `--duration 5m` had a p50 of **42.3** ms and a p99.9 of 59.4.

The disk is in every answer. One of our machines has a disk that [freezes for 25 ms every ten seconds](the-tail-at-the-peak.md), and that shows in p99.9.

### A region's loss

    homeward drill region-loss --not-after 5s --strict --duration 16s --fault-at 4s --outage 11s

| In turn, with 40,000 retries a second | Goal | Now | `ccb1f64` | `51ba0c2` |
| --- | --- | --- | --- | --- |
| Every market takes bets again, s | | 0.38, 0.42, 0.39 | 0.42, 0.38, 0.43 | 0.96, 0.94, 0.92 |
| p99.9 around the loss, ms | 350 | **362, 390, 374** | 407, 366, 403 | Not reported |
| Markets that stay: p99 in the worst second, ms | 200 | 178, 179, 177 | 180, 183, 182 | 180, 180, 180 |

Steal was under 1%, and the older builds' bets had no deadlines. With `--protocol json`, one run of an earlier build gave 0.36 s, 326 ms and 198 ms.

### A halt

At the peak, [a halt](../docs/trading.md#suspend-everything) of 200,000 markets was acknowledged in 53, 56 and 74 ms (`suspend-all`). Sent just as a region died, it took 262, 325 and 326 ms (`suspend-all-loss`).
The goals are 150 ms and 1 s. Each drill ran with `--duration 20s --fault-at 8s --outage 5s`, on an earlier build and 16 cores of a busy machine.

### Cancels and payouts

On an earlier build and one idle 32-core AMD EPYC VM, which also ran the load. Each figure is the worst of three runs.

| At the peak, with a third of the bets cancelled and then released | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Bets | 50.0 ms | 74 ms | 98 ms |
| Cancels | 50.0 ms | 74 ms | 98 ms |
| Releases | 49.8 ms | 73 ms | 96 ms |

A file of a million payouts from the hot market takes 11.4 s beside the peak, its checks included. In the worst second of those, the bets' p99.9 is 90 ms.
The command first reads the market's records, here about 300,000, so a longer market adds time.

```sh
homeward drill peak --cancels 0.333 --duration 15s
bench/payouts.sh 1 28
```

## The big day

One machine of 32 cores keeps up with half of [the big day](../docs/testing.md#the-big-day), and misses two of its limits there. At full scale it carries the rate between bursts, and falls seconds behind in each burst.
No answer was wrong. [Where the cores go](rests.md#the-roofline).

| `homeward drill big-day --seed 1 --scale X` | Goal | Scale 1 | 0.5 |
| --- | ---: | ---: | ---: |
| Bets a second, and in a burst | | 100,000; 250,000 | 50,000; 125,000 |
| The 10 s before the first burst: p50 and p99.9 | | 54 and 100 ms | 48 and 72 ms |
| p99.9 in the worst 10 s with no burst or rebuild | 150 ms | **1.2 s** | **203 ms** |
| With one | 250 ms | **7.5 s** | **310 ms** |
| p99.9 around a region's loss | 400 ms | **445 ms** | 379 ms |
| Around its loss in a burst | 1 s | **7.4 s** | 585 ms |
| Markets that stay: p99 in the worst second | 250 ms | **2.7 s** | 248 ms |
| The slowest close | 400 ms | **600 ms** | 352 ms |
| The longest wait | 10 s | 9.1 s | 1.0 s |
| Bets rejected, as by a close or a deadline | | 11% | 0.2% |
| Cores: eleven nodes, the load and the relay | | 15.5; 6.7; 1.8 | 13.4; 3.9; 2.5 |
| The largest node's memory | | 1,301 MB | 835 MB |
| Steal | | 0.1% | 1.5% |

At scale 1 the load itself was late with a sixth of its requests.

[On separate VMs](big-day-on-separate-machines.md), four of 8 cores in each region with packets of 1,500 bytes, it ran for five minutes on 20 million archived bets. A region lost its power, and a machine and then a region were destroyed.
No answer was wrong in these two runs:

- At scale 1 every burst fell behind. The worst 10 s had a p99.9 of **13 s**, the longest wait was **14 s**, and 10% of bets were rejected. The one loop of the hot market's owner is the limit.
- At scale 0.25 no bet waited over 630 ms. But p99.9 was **182 ms** with no burst, **265 ms** in one and **453 ms** around the loss of power, and markets that stayed had a p99 of **267 ms**.

## Overload

    homeward drill SCENARIO --cores 4 --markets 20000 --fault-at 2s --outage 6s --duration 11s

The nodes share four cores. The drill finds their capacity in a closed loop, and then offers a multiple of it. No owner changed in these runs.
Their host was short of cores, so capacity varied within a run, and a share can pass 100%.

| Scenario | Capacity, a second | Decided within 400 ms, of that | p99.9 to be refused | Normal again after | Steal |
| --- | ---: | ---: | ---: | ---: | ---: |
| *Goal for the Go SDK* | | *90%* | *100 ms* | *2 s* | |
| `overload --times 3` | 172,000 | 115% | **128 ms** | 0.8 s | 27% |
| `overload --times 10` | 175,000 | **71%** | **731 ms** | 0.3 s | 20% |
| `hot-surge --times 3` | 252,000 | 92% | 45 ms | 0.1 s | 8% |
| `token-surge --times 3` | 260,000 | 88% | 247 ms | 0 s | 12% |
| `overload --times 2 --protocol json` | 96,000 | 43% | 2,230 ms | 0.1 s | 6% |

Beside one market's surge, over 99.99% of the other markets' bets were in time. Beside one token's, **94%** of the other token's were, against a goal of 99%. That token sent a quarter of the capacity in this run, and the drill now has it send half. [More runs](the-start-of-a-surge.md).

## One market

| With one node in each region | Goal | Measured |
| --- | ---: | --- |
| No `maxLiability` | 450,000 a second | **290,000,** with 4% of steal. The drill failed: owners changed, and a bet waited **15 s**. No answer was wrong |
| With one, and 3 million accounts | 170,000 | 170,000, with a p50 of 53 ms and a p99.9 of 233. Not audited |

```sh
homeward drill peak --nodes 1 --copies 1 --markets 2 --rate 450000 --hot-rate 450000 --duration 12s

homeward dev --copies 1 --nodes 1   # For the second row. In another terminal:
homeward market create north.hot --selections 8 --max-liability 1000000000000
homeward load --rate 170000 --hot-rate 170000 --markets 2 --duration 25s --skip-create --history ""
```

## One call for each bet

This is all of a node's CPU for each bet that it takes from a stock client over TLS, and owns. Each figure is the median of three runs of
`go run -C bench ./callcost -homeward ../bin/homeward -cores 0-23 -warm 1s -for 3s TRIAL`, on this build and `ccb1f64` in turn. Steal was 2 to 21%, and `ccb1f64` fell behind in most. [What a call costs](cost-of-a-call.md).

| Client | Connections | Bets a second | Trial | CPU for a bet | At `ccb1f64` | Of that | Goal | p50 | p99.9 |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| grpc-go | 8 | 40,000 | `grpc:8:40000` | 34 µs | 239 | 14% | 25% | 52 ms | 97 ms |
| grpc-go | 512 | 20,000 | `grpc:512:20000` | 84 µs | 234 | 36% | 40% | 45 ms | 75 ms |
| JSON over HTTP/2 | 8 | 20,000 | `json:8:20000` | 45 µs | 201 | 22% | 25% | 45 ms | 74 ms |
| JSON over HTTP/2 | 512 | 20,000 | `json:512:20000` | 88 µs | 217 | **40.3%** | 40% | 46 ms | 78 ms |

On an earlier build and a quiet host, a bet cost 117 µs over HTTP/1.1, and 17 on a stream.
So use HTTP/2, and few connections. A call is this cheap only if its body is at most 1 KiB and not compressed, and it is not gRPC-Web.

## A storm of connections

20,000 clients have a TLS connection each, to three nodes a region. North dies, and its 10,000 connect to South at once. Each figure is the worst of three runs of
`HOMEWARD_STORM=20000 go test ./test/e2e -run Storm -v`, on an earlier build and 32 idle cores.

| | The slowest that moved | Those that stayed: p99 in the worst second |
| --- | ---: | ---: |
| *Goal* | *5 s* | *250 ms* |
| HTTP/1.1 | 2.7 s | 114 ms |
| HTTP/2 | 2.9 s | 130 ms |

The clients' own CPU was the limit. On a machine with three times more work than cores, three runs missed both goals, though no connection broke. [In full](reconnect-storm.md).

## Packet loss

The peak, on an earlier build and three 4-core machines a region, with packets of 1,500 bytes: the worst of six audited runs. No shard changed owner.

| Loss each way | p50 | p99.9 | Answers that rest on the witness |
| --- | --- | --- | --- |
| 0.1% | 49 ms | 144 ms | None |
| 1%, with 20 ms of jitter | 109 ms | 237 ms | 0.4% |

A node that sees loss opens up to 32 connections for each of its three channels to a peer in another site, all to the usual port.
That needs Linux, and no setting of the kernel. [How it works](packet-loss.md).

## Funds

All these runs are of earlier builds, at the peak of 60,000 bets a second, from 3 million funded accounts, with `--not-after 5s`. Each had a 32-core AMD EPYC VM for the whole cluster and its load, and every audit passed.
**Steal** is the share of the VM's time that its host withheld. A funded bet costs about 140 CPU seconds a million, over twice a plain one, and suffers more from steal. Misses are in bold.

| `homeward drill` | Goal | Measured | Steal |
| --- | --- | --- | ---: |
| `peak --funded --duration 20s`: p50 and p99.9 | 85 and 150 ms | 84.1 and 130 | 0% |
| For 12 s, on a slightly earlier build | The same | **85.3** and **195** | 0% |
| For 12 s, with `--at-home` | A p50 of 60 ms | **63.5** and 128 | 17% |
| `hot-account --duration 12s`: one account's bets | 20,000 a second | It keeps up, with 97 and 188 ms | 20% |
| `region-loss --funded --duration 16s --fault-at 4s --outage 11s`: `fault_p999_ms`, and p99 of the bets whose account and market stay | 450 and 250 ms | **474** and 235 | 2% |
| With `--region south` | The same | 428 and 241 | 1% |
| `payout --duration 20s --fault-at 6s --outage 13s`: a million winners, whose market's region dies half-way | 20 s | 14.0 s | 0% |
| The bets beside those payouts, around that loss | 450 and 250 ms | **560** and **262** | 0% |

Each row is one run. While a region is dead, both trips go to the witness, and the median is about 118 ms.

`make bench ONLY=wallet QUICK=1` sends that peak for 20 s, and then the same bets from plain accounts behind [a wallet on PostgreSQL](../bench/README.md#the-peers). The goal is half of the wallet's p99.9.

| Funded: p50 and p99.9, ms | Wallet | Steal |
| --- | --- | ---: |
| **95** and **229** | 125 and 543 | 7% |
| 84.6 and 138 | 124 and 326 | 0% |
| 84.7 and 127, which is **53%** | 121 and 241 | 0% |

[The journal](the-speed-of-funds.md) has the floors, what each change gained, and what funds cost a plain bet: about 3% more CPU.
