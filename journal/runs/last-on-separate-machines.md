# The last runs on separate machines

2027-01-05. A record, and no decision. It repeats the runs of [a quicker failover](../failover.md), [one view](../one-view.md) and
[stock clients](../stock-clients.md) on `71c3975`, and some on `ef7f5a7`, which changed only the SDK.

**Of nineteen runs, one missed its aim. In nine first losses of a region, `fault_p999_ms` was at most 495 against 550, and markets that stay had a p99 of at most
231 ms against 250.** Every bet was answered. Eighteen audits passed, and we cut one short. No run was left out.

## What missed
- **As JSON from `net/http`, markets that stay had a p99 of 1,166 ms** in the second after North was lost, and 823 ms in the next. The aim is 250.
  The only witness was losing half of its time to its host, and every majority then needs it: the hot shard took 456 ms from its election to serving. One load machine was
  losing a third, and sent bets up to 474 ms late. We ran it once more on the same machines, to tell the client from the hosts. The witness then lost 12%, and the figure was 203 ms.
  So we suspect the witness's host, but **did not prove it**, and do not know how much of the wait was the load's own.
- **One audit gave no verdict.** We began the next run when it had read half of the markets, on a load machine that was losing 55% of its time. So we added a seventh first loss.

These are outside what the runs were to show, but over a limit that holds elsewhere:
- **Seven of the nine first losses were over the 400 ms** that 99.9% of bets are given on one machine.
- **`fault_p999_ms` was 569 when North died behind a thin link, and 580 when south-2 was already dead.**
- **South's markets pass 250 ms for a second or so when a link or a disk goes bad.** Their worst p99 was 260 ms at a cut, 285 at a slow disk, and 489 and 551 at a thin link.
  The thin link did it again later, once in one run and three times in the other. In the one that we traced, a direct link was being tried again.

## The setting
- **Machines.** Rented VMs (AMD EPYC, 4 GiB a core): three of 4 cores in each region, one or three of 2 at the witness, and one of 8 for the load. Their traffic passes through tunnels that use their
  cores. Their hosts took 1 to 5% of their time on average, and up to 55% for ten seconds. Such VMs differ by up to a factor of two from one set to the next.
- **Network.** Packets of 1,500 bytes, TLS, and round trips of 35 ms between the regions and 50 ms to the witness. The load has no delay to any site.
- **Load.** The peak: 60,000 bets a second, 25,000 of them on one market in North. Each run had a fresh cluster with the default settings.
- **A death** is a cut from everything, and then a loss of power.
- **The probe** is a plain program on every machine. It sleeps for 5 ms at a time, syncs a file 20 times a second, and sends the other nodes a datagram 40 times a second.
  It logs a sleep or a sync of over 40 ms, a silence of over 90, and the time that the host takes. It did not sync in the two runs on disks, nor send in those of stock clients.
- **Figures** are in ms, from when a bet was due. We worked them out from the histories, as the drills do. Seconds count from North's last answer, and *markets that stay* are all whose home is South.

## A region's first loss
45 s of the peak. North dies at 15 s, with a storm of 40,000 retries a second for 10 s, and starts again 14 s later. The audits read both regions, and about 3.1 million requests each.

| Run | Commit | Witness nodes | p99.9 before | `fault_p999_ms` | Slowest bet | Markets that stay: p99 of the worst second | Audit |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| *Aim* | | | | *550* | | *250* | |
| 1 | `71c3975` | 1 | 134 | 455 | 562 | 209† | passed |
| 3 | | 1 | 108 | 464 | 598 | 187 | passed |
| 5 | | 1 | 90 | 410 | 486 | 183 | passed |
| 2 | | 3 | 102 | 451 | 478 | 173 | cut short |
| 4 | | 3 | 113 | 482 | 511 | 231† | passed |
| 6 | | 3 | 136 | 495 | 533 | 178 | passed |
| 7 | | 3 | 93 | 382 | 417 | 181 | passed |
| 8 | `ef7f5a7` | 1 | 101 | 378 | 448 | 187 | passed |
| 9 | | 3 | 92 | 402 | 427 | 179 | passed |

† In the return, not the loss. No shard of South changed its owner. An earlier build once had a run of 9,071 ms, in which the SDK held bets back. Nothing like it came in these nine.

## Two minutes of a bad link between the regions
The link stayed bad through the death that followed. Where North died, the audit read South alone. All four passed, and no owner changed before the death.

| Link | Commit | Witness nodes | p50 | p99 | p99.9 | Slowest | Then | Slowest after that |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- | ---: |
| *Aim* | | | | | *400* | | | *3,000* |
| Cut | `71c3975` | 1 | 91 | 143 | 190 | 319 | North dies | 525 |
| 25 Mbit/s | `71c3975` | 1 | 112 | 142 | 242 | 927 | North dies | 579 |
| 25 Mbit/s | `ef7f5a7` | 3 | 114 | 146 | 243 | 601 | North dies | 648 |
| 1% loss, each way | `71c3975` | 1 | 55 | 126 | 154 | 246 | The witness dies | 182, and p99.9 is 140 |

`fault_p999_ms` at North's three deaths was 460, 532 and 569.

## A slow disk against a dead node
`71c3975`, with three witness nodes, one run each on the same machines. At 10 s south-2 died, or its disk was capped at 100 operations a second. North died at 40 s.
The aim is a p99 within 20 ms of the dead node's, from 3 s after each fault. Both audits passed, in South alone.

| south-2 | p99 in health | p99 from 13 to 39 s | p99 from 43 to 70 s | `fault_p999_ms` at North's death |
| --- | ---: | ---: | ---: | ---: |
| Slow | 87 | 101 | 72 | 409 |
| Dead | 78 | 106 | 71 | 580 |

The slow node's eight shards moved about 2 s after the cap, and stayed away.

## Twenty minutes of the peak
`71c3975`, on a second set of machines with three witness nodes. Three load machines each had markets of their own, so that each audit was a full one and fitted in 32 GiB.
**In 72,004,299 bets no shard changed its owner,** by the epochs in the answers and by the nodes' logs. The three audits passed, in about two minutes.

| Load | Bets | p50 | p99 | p99.9 | Slowest |
| --- | ---: | ---: | ---: | ---: | ---: |
| The hot market | 30,003,351 | 50 | 79 | 130 | 389 |
| Half of the others | 20,997,120 | 50 | 72 | 122 | 397 |
| The other half | 21,003,828 | 49 | 72 | 122 | 396 |

The probe's longest sleep was 82 ms, its longest sync 107 and its longest silence 127. One witness lost 15% of its time to its host, and no other node over 5%.
In the worst second, 1,006 s in, the probe saw nothing, and nodes of both regions logged bets of 250 to 330 ms. We do not know why.

## Stock clients
`ef7f5a7`, in [the earlier layout](../stock-clients.md#on-separate-machines): six nodes of 8 cores in each region, one witness of 4, and six load machines of 8. North is cut off after 19 or 20 s of the peak,
for the last 12 or 13. There is no storm. Each audit read South alone, and passed.

| Client | p50 before | p99.9 before | `fault_p999_ms` | Markets that stay: p99 of the worst second | The witness's host took |
| --- | ---: | ---: | ---: | ---: | ---: |
| *Aim* | | *150* | | *250* | |
| `net/http`, JSON | 54 | 107 | 1,400 | **1,166** | 49% |
| grpc-go | 53 | 82 | 447 | 207 | 4% |
| `net/http`, JSON, again | 53 | 104 | 430 | 203 | 12% |

In the last run the six load machines' own figures were 191 to 209, but for the one that lost most to its host, which saw 256.

## To repeat it
```sh
homeward init --dir c --north N1,N2,N3 --south S1,S2,S3 --witness W1   # Or --witness W1,W2,W3.
homeward serve --config homeward.toml --node north-1                   # On each machine.

# One of these on the load's machine. Inject the faults while it runs.
homeward load --cluster c/cluster.json --duration 45s --storm-rate 40000 --storm-at 14.5s --storm-via south
homeward load --cluster c/cluster.json --duration 140s                 # A link, from 5 s. 150s for 1% loss, and 70s for a disk.

# Twenty minutes: the first on one machine, and the second on two more, as p2 and p3.
homeward load --cluster c/cluster.json --duration 20m --start T --prefix p1 --rate 25000 --hot-rate 25000 --markets 2
homeward load --cluster c/cluster.json --duration 20m --start T --prefix p2 --rate 17500 --hot-rate 0 --markets 100000

# Stock clients, on six machines. All but the first skip the creation of markets.
homeward load --cluster c/cluster.json --protocol json --part I/6 --seed 5 --start T --duration 32s
go run -C bench ./grpcload -cluster cluster.json -part I -parts 6 -seed 5 -start T -duration 32s

homeward audit --cluster c/cluster.json --patience 5m load.history     # Add --without north if North is gone.
```
