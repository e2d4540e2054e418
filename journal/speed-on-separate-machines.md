# Speed on separate machines

Its times for a region's loss are overtaken by [a quicker failover](failover.md).

On one machine the nodes share their cores and one disk, so it cannot show whether more machines carry more bets. We
measured that on rented VMs, and the peak and a region's loss with it.

**Three 4-core machines a region carry the peak, and recover from a region's loss in 1.3 s at worst. Twelve 8-core
machines a region carried 1,650,000 bets a second at first, and [later](#again-with-helpers-and-cheaper-bets) 6,400,000
in one unaudited run of two. That is 75% and 76% of linear, and misses our aim of 80%.**

## The setting
- **Machines.** Rented VMs with 4 GiB a core. Their traffic passes through tunnels that use their cores. Their speed
  varies from run to run, and by up to a factor of two between machines.
- **Network.** Round trips of 35 ms between the regions and 50 ms to the witness, added outside Homeward. The load came
  from 8-core machines of its own, with no delay to any site.
- **Runs.** Each had a fresh cluster, with two copies a region. Several clusters ran at once, sharing no VM.
- **A region's loss.** North's network was cut, and its power half a second later. **Recovery** runs from when we asked
  for the cut, which took up to 0.5 s to reach every machine, until the bets in doubt were final and every moved shard
  had accepted a bet. **Others' p99** is that of the markets that did not move, in the worst second. We worked both out
  from the load's history. After a loss, the audit read South alone.

## The peak on small machines
Commit `fc45f93`. Three 4-core machines a region, and one load machine: 120 s of peak, then the loss and the storm.

    homeward init --north A,B,C --south D,E,F --witness G     # and each lease in turn, in homeward.toml
    homeward load --cluster cluster.json --duration 195s --storm-rate 40000 --storm-at 120s    # or 140s
    homeward audit --cluster cluster.json --without north load.history

| Witness | Lease | p50 | p99.9 | Slowest bet | Needless handovers | Recovery | Others' p99 | p99.9, South alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *Aim* | | | *200 ms* | | | *2 s* | *250 ms* | *400 ms* |
| One, 2 cores | 600 ms | 41 ms | 52 ms | 111 ms | 0 | 1.24 s | 203 ms | 174 ms |
| | 600 ms | 41 ms | 61 ms | 90 ms | 0 | 1.26 s | 190 ms | 68 ms |
| | 400 ms | 41 ms | 53 ms | 93 ms | 0 | 0.98 s | 187 ms | 67 ms |
| | 400 ms | 40 ms | 59 ms | 204 ms | 0 | 0.92 s | 188 ms | 69 ms |
| | 300 ms | 40 ms | 52 ms | 111 ms | 0 | 0.87 s | 183 ms | 66 ms |
| | 300 ms | 41 ms | 51 ms | 96 ms | 0 | 0.79 s | 223 ms | 61 ms |
| Three, 1 core | 600 ms | 42 ms | 153 ms | 484 ms | 0 | 1.22 s | 195 ms | 126 ms |
| | 300 ms | 42 ms | 60 ms | 114 ms | 0 | 0.94 s | 185 ms | 66 ms |

The last column starts 10 s after the loss, and covers 48 s in the first run of each pair and 10 s in the second. All
eight audits passed. Measured from outside at peak, the median machine was 63% busy and the busiest 74%.

In the first run with three witness machines, south-1 was cut off and powered down a minute after North. Its 16 shards
recovered in **0.95 s**, and no bet took 400 ms after that. Ten seconds on, p99.9 was 93 ms. We did this once.

No lease caused a needless handover, but four to six minutes each says little about rare pauses. One came by itself,
in the run whose slowest bet took 484 ms, and a lease of 300 ms might not have outlasted it.

## Capacity
Commit `ee235df`, with a lease of 400 ms. Every region machine has 8 cores. Capacity is the highest rate at which under
0.1% of all bets took 400 ms, over 60 s. Each load machine had markets of its own, so that its audit could be a full
one. The first also sent the hot market's 25,000 a second.

    homeward init --shards SHARDS --north ... --south ... --witness HOST
    homeward load --cluster cluster.json --prefix NAME --markets M --rate R --hot-rate 0 --start T --duration 60s
    homeward audit --cluster cluster.json --patience 5m load.history

| Machines a region | Witness | Load machines | Markets | Capacity | Share of linear |
| --- | --- | --- | --- | --- | --- |
| 3 | one, 2 cores | 3 | 500,000 | 550,000 | |
| 6 | one, 4 cores | 5 | 1,000,000 | 950,000 | 86% |
| 12 | one, 8 cores | 12 | 2,000,000 | 1,650,000 | **75%** |

These are all the runs of 60 s, but for the spoilt ones named at the end. Percentiles are each load machine's own.

| Machines | `--shards` | Bets a second | Worst p50 | p99.9, best to worst | Over 400 ms | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 24 | 550,000 | 92 ms | 151 to 155 ms | 0 | yes |
| 3 | 24 | 550,000 | 91 ms | 197 to 226 ms | 0.004% | yes |
| 3 | 24 | 550,000 | 94 ms | 262 to 332 ms | 0.007% | yes |
| 3 | 24 | 575,000 | 145 ms | 7.4 to 18 s | 5.4% | no |
| 3 | 24 | 600,000 | 106 ms | 1.3 to 3.6 s | 1.7% | no |
| 6 | 48 | 900,000 | 84 ms | 224 to 241 ms | 0.001% | yes |
| 6 | 24 | 950,000 | 91 ms | 331 to 357 ms | 0.051% | yes |
| 6 | 48 | 950,000 | 106 ms | 324 to 614 ms | 0.13% | no |
| 6 | 24 | 1,050,000 | 146 ms | 2.8 to 6.4 s | 8.1% | no |
| 12 | 96 | 1,650,000 | 97 ms | 301 to 746 ms | 0.086% | barely |
| 12 | 48 | 1,760,000 | 97 ms | 774 to 997 ms | 0.61% | no |
| 12 | 96 | 1,800,000 | 129 ms | 463 to 993 ms | 0.48% | no |
| 12 | 24 | 1,950,000 | 125 ms | 9.6 to 12 s | 3.9% | no |

At 1,650,000, eleven load machines saw a p99.9 of about 305 ms, and the one with the hot market saw 746 ms. Every
request of every run got a final answer. Every audit passed, except that **the run at 1,950,000 was never audited**.

## A region's loss at 50,000 bets a second for each machine
62 s of load, the loss with a storm of 10 s, and 28 s more. One run each, with the worst of the load machines shown.
All audits passed. The aim for the largest was 3 s.

| Machines | `--shards` | Bets a second | Storm | p99.9 before | Recovery | Others' p99 | p99.9, South alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 24 | 150,000 | 10,000 | 88 ms | 1.03 s | 185 ms | 76 ms |
| 6 | 48 | 300,000 | 17,000 | 70 ms | 1.18 s | 207 ms | 80 ms |
| 12 | 96 | 600,000 | 40,000 | 92 ms | **1.11 s** | 188 ms | 95 ms |

## CPU
From outside we could read only the median and the five busiest of all 65 machines, the three clusters and their load
together. That reading includes the host's work for the VM.

| Rates of the three clusters | Median | The five busiest |
| --- | --- | --- |
| 550,000, 900,000 and 1,650,000 | 63% | 78, 77, 77, 77, 77%, all in the largest |
| 150,000, 300,000 and 600,000 | 72% | 80, 79, 78, 78, 78%, one in the largest |

So the figures for each machine are **from inside**, over 30 s: the percentage of its cores that was busy, and of the
time that its loop was at work (`homeward_turn_seconds`). The first row is the run with the best p99.9.

| Run | | North | South | Witness |
| --- | --- | --- | --- | --- |
| 3, at 550,000 | cores | 25 28 28 | 26 32 29 | 22 |
| | loop | 58 67 72 | 64 77 73 | 5 |
| 6, at 950,000 | cores | 45 38 33 33 42 40 | 40 32 41 34 38 36 | 26 |
| | loop | 90 60 53 52 86 68 | 79 46 79 61 79 66 | 8 |
| 12, at 1,650,000 | cores | 48 50 47 56 54 47 52 55 51 50 42 47 | 55 53 48 52 49 48 46 47 50 54 43 41 | 26 |
| | loop | 62 90 68 97 80 83 75 100 59 75 52 57 | 82 90 79 74 74 75 67 75 73 79 55 48 | 27 |
| 12, at 600,000 | cores | 54 49 46 51 49 44 55 50 51 51 44 50 | 53 48 49 51 48 48 45 48 52 53 45 46 | 14 |
| | loop | 54 66 45 61 55 50 58 59 51 58 41 55 | 53 59 56 53 46 51 43 50 57 50 41 46 | 16 |

## What failed
**Twelve machines fall short because the busiest loop sets the limit.** With equal numbers of shards, one loop was
always at work while another was idle half the time, and no machine used 60% of its cores. The more machines, the
likelier a slow one, and placement takes no account of speed. We did not separate slow machines from busy shards.
We tried 24, 48 and 96 shards, and none reached the 1,760,000 that 80% needs.

In a profile of a node at 550,000, the loop spent 60% of its time applying batches, and 32% in one kind of map lookup.
A faster lookup should raise all three capacities, but not their ratio. A second loop in a node would use the idle
cores, and moving shards off a busy node would even them out. We had built none of these at the time. The loop has
since got [helpers](more-than-one-core.md).

**Twelve audits at once starved each other.** After the runs at 1,050,000 and 1,950,000, 15 of 17 audits gave up: some
read had been refused as overload for a whole minute. None reported a broken promise. With `--patience 5m` the three
of the smaller run passed. We stopped the other twelve after 200 s, and used that patience from then on. With 48 or
96 shards the largest cluster was audited in about two minutes.

**One round was spoilt by us.** The load machines started 10 s apart, and one machine of the largest cluster lacked
the new build, so its load never began. The other two held 500,000 and 850,000 with p99.9 under 190 ms, and passed
their audits. The first search, in audited steps of 12 s on `fc45f93`, only served to choose the rates above.

## Again, with helpers and cheaper bets
Commit `01a112b`, with the same setting, commands and rule for capacity. Since the runs above a node has got helpers, a
bet costs about half the CPU, and clients use TLS. These were other VMs, so not all of the gain need be Homeward's.

| Machines a region | Witness | Load machines | Markets | Capacity | Share of linear | Before |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | one, 4 cores | 5 | 500,000 | 2,100,000 | | 550,000 |
| 6 | one, 4 cores | 9 | 1,000,000 | 3,900,000 | 93% | 950,000 |
| 12 | one, 8 cores | 16 | 2,000,000 | 6,400,000, in one run of two | **76%** | 1,650,000 |

These are all the runs, in order for each size. The two smaller clusters had 24 shards a home, and the largest 48. Every
bet got a final answer. An audit of this size takes 9 to 12 minutes, so **only two runs were audited to the end, and
neither is of the largest cluster**. The audits that we stopped for lack of time gave no verdict.

| Machines | Bets a second | Worst p50 | p99.9, best to worst | Over 400 ms | Held | Audit |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1,000,000 | 58 ms | 92 to 133 ms | 0 | yes | |
| 3 | 1,600,000 | 66 ms | 167 to 171 ms | 0 | yes | stopped by us |
| 3 | 2,000,000 | 75 ms | 249 to 391 ms | 0.049% | yes | |
| 3 | 2,200,000 | 80 ms | 1.0 to 1.2 s | 0.55% | no | |
| 3 | 2,100,000 | 76 ms | 298 to 352 ms | 0.051% | yes | passed |
| 6 | 1,700,000 | 57 ms | 93 to 112 ms | 0 | yes | |
| 6 | 2,800,000 | 66 ms | 100 to 104 ms | 0 | yes | stopped by us |
| 6 | 3,500,000 | 71 ms | 201 to 237 ms | 0.004% | yes | |
| 6 | 3,900,000 | 78 ms | 353 to 401 ms | 0.079% | barely | passed |
| 12 | 3,000,000 | 57 ms | 121 to 146 ms | 0.003% | yes | |
| 12 | 4,800,000 | 68 ms | 1.8 to 2.2 s | 0.85% | no | |
| 12, south-12 replaced | 5,800,000 | 80 ms | 28 to 33 s | 6.1% | no | |
| 12 | 5,400,000 | 70 ms | 411 to 479 ms | 0.13% | no | |
| 12, north-8 replaced | 6,400,000 | 76 ms | 225 to 327 ms | 0.007% | yes | |
| 12 | 6,800,000 | 85 ms | 21 to 22 s | 5.5% | no | |
| 12 | 6,400,000 | 75 ms | 1.4 to 1.6 s | 0.59% | no | stopped by us |

We tried no higher rate on six machines. One shard changed owner with no fault of ours at 3,000,000, four did at
2,200,000, and six at 6,800,000.

### What limits twelve machines
**The slowest machine, as before.** In the runs at 4,800,000, 5,800,000 and 5,400,000, one VM of the 24 had 11 to 22% of
its time taken by its host (`steal` in `/proc/stat`). Its syncs took 10 to 29 ms against 1 to 5, and its loop never
rested. We replaced those two VMs, as an operator would; no VM of the smaller clusters lost more than 1%. With the VMs
as they were dealt, the highest rate that we saw hold was 3,000,000.

After that the same few machines were the busiest in every run, at 64 to 74% of their cores while others were at 50 to
55%. They did not hold more bets: at 6,400,000 every disk was 55 to 58% full. So it is the machines that differ, and not
the shards. Nor is it the witness, which used under a fifth of its cores. The load machines used 41 to 61% of theirs at
6,400,000, though one or two sent their latest thousandth of bets up to 180 ms late, which counts in the wait. Placement
gives a slow machine as many shards as a fast one, and among 24 the slowest is slower than among six. We tried no other
number of shards this time.

### CPU
From outside we could again read only the median and the five busiest of all the machines, load machines included.

| Running | Median | The five busiest |
| --- | --- | --- |
| 2,200,000, 3,900,000 and 5,400,000 | 73% | 87, 87, 86% among the six; 86, 86% among the twelve |
| 6,400,000 that held, beside two audits | 72% | 92, 87, 87, 86, 86%, all among the twelve |
| 6,400,000 that did not, beside two audits | 72% | 93, 87, 86, 86, 85%, the same |

From inside, over 30 s. A loop near 90% is not yet full, since a longer turn takes more helpers.

| Run | | North | South | Witness |
| --- | --- | --- | --- | --- |
| 3, at 2,100,000 | cores | 50 48 50 | 48 66 44 | 10 |
| | loop | 90 89 91 | 89 97 83 | 4 |
| 6, at 3,900,000 | cores | 57 57 50 71 53 68 | 52 69 70 55 66 53 | 17 |
| | loop | 91 91 84 97 89 96 | 89 96 97 90 96 88 | 5 |
| 12, at 6,400,000, held | cores | 62 55 54 50 53 55 60 57 55 64 54 57 | 66 55 72 57 59 66 65 61 65 54 50 63 | 14 |
| | loop | 94 88 84 75 81 83 91 87 81 94 82 87 | 94 86 97 91 91 96 95 94 95 82 75 94 | 9 |

### A region's loss
One run each. The cut took up to 1.1 s to reach every machine, and the power went up to 1.6 s after that. The small
clusters ran 120 s of peak first, and the large one 62 s over 2 million markets. The storm was 40,000 a second.

| Each region | Witness | Bets a second | p99.9 before | Recovery | Others' p99 | p99.9, South alone | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Three, 4 cores | one, 2 cores | 60,000 | 50 ms | 0.99 s | 179 ms | 63 ms | passed |
| Three, 4 cores | three, 1 core | 60,000 | 78 ms | 1.12 s | 247 ms | 72 ms | passed |
| The same, south-1 lost a minute later | | | | 1.03 s | 176 ms | 134 ms | passed |
| Twelve, 8 cores, 96 shards | one, 8 cores | 600,000 | 194 ms | 1.20 s | 243 ms | **1.1 s** | passed |

The 247 ms is just inside the aim of 250. Seen from outside, the busiest 4-core machines were at 92 to 96% at the peak
(46 to 63% from inside), and two of the three 1-core witnesses were at 99 and 100% while they stood in for North.

**The large cluster stalled again, 19 s after the loss.** South-8 went silent for about a second. We had not asked for
that, and do not know why. With North gone and one seat at the witness, a shard needs all three of its remaining voters,
so the ten shards with a copy there lost their leases and were elected again. Their bets took up to 1.7 s. Without that,
South's p99.9 was at most 251 ms. We count the recovery to when North's 96 shards were back; counting these ten
too makes it 20.6 s.
