# The big day on separate machines

2027-01-08. This stands.

- **Decision:** `drill big-day --cluster` plays the day on machines that it did not start. Local reads go to the copy that bets do not enter by, and nodes dial each other with Reno.
- **The number:** **no run has kept all the limits on time.** At full scale the worst 10 s had a p99.9 of 83 s before those changes, 37 s after, and 13 s in the last run. At scale 0.25 it had 265 ms. No answer was wrong in 581 million.
- **Price:** a local read may now lag in the owner's region too. Reno has not been tried on a thin link.

## The question
At full scale on one machine of 32 cores, the load, the relay and eleven nodes share the CPU, and [the big day](big-day.md) collapses in its first burst.
Does it keep its limits when each node has its own cores, disk and link, and the load has others? No single machine that we have can say.
The smallest set that can has four machines of 8 cores a region, three small witnesses, a store for each region, and enough for the load.

The first run collapsed too, with no node using more than half of its cores. That left a second question: with reads spread over the copies, what gives way first in a burst, and at what scale?
And a third, for which four small machines do, since one cannot delay packets: is it TCP's window that holds the hot market's log back, and what would Reno cost?
The last run left a fourth: does a burst hold if packets are large, so that the hot owner's link is no limit?
It mostly did not, which leaves a fifth. **With 64 cores of nodes, half of them idle, what tips a burst over, and why does it stay down?** One machine cannot say, since there the cores run out first.
The suspects are the hot owner's loop, its link, the reads, the credits' horizon, and failovers from nodes that are merely late. Short runs on the same machines, without the spares, take each away in turn.

## The means
| Option | |
| --- | --- |
| The drill makes the faults, by ssh or an agent | Not built. Every site cuts power in its own way |
| One machine sends all the load | Not built. A burst's single calls alone are 125,000 packets a second each way, twice what one of these VMs carries |
| **The drill expects faults at stated times, and `load --big-day` sends the other parts** | Built. Histories are files, which the operator copies |

The drill's own code measures and audits both kinds of run: only the rig is swapped. The parts share nothing but `--start`, which also salts their request ids, so each can retry the others' bets.
The audit of five minutes took 27 GB and about 7 minutes.

## The setting
- **Machines.** Rented VMs with packets of 1,500 bytes, and round trips of 35 ms, or 50 to the witness. Witnesses had 2 cores, and each MinIO 4. The load had no delay to any site.
- **They are not the machines that an operator would buy.** Each one's traffic passes through a tunnel, which took 1.5 to 2 of its 8 cores. Their hosts took up to 5 more (`steal`), from one to three nodes in most runs. We kept the VMs as they were dealt.
- **History.** 20 million bets, and `keep_local = "1h"`. Then every clock was put on by a day, so that the history was evicted and the day's bets were not. 1,000 a second of them were retried throughout, in proportion to the scale.
- **Faults.** North lost its power at 32.5 s. South-2 was destroyed at 92.5 s, and all of South at 202 s, in a burst. Each came back about 10 s later, on new machines if it was destroyed.
  Each fault began with a cut, which took up to 0.3 s to reach every machine. A store was cut off with its region, and kept its files.

## The whole runs
`homeward drill big-day --cluster cluster.json --duration 5m --history 20000000 --seed 1 --faults faults.csv`, with `--start` and `--others`. These are all of them. Times are p99.9 unless they say otherwise.

| | Limit | A: scale 1, before | B: scale 0.4, after | C: scale 1, after | D: scale 1, last | E: scale 0.25, last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Build | | `8aeecc59`, with the new drill | `c555d5bc`, with Reno | `c76d9bf6` | `22f11b03` | `22f11b03` |
| The load's machines | | 7 of 4 cores, 1 of 8 | 4 of 8 | 6 of 8 | 6 of 8 | 3 of 8 |
| `volume_bytes` | | 8 MiB | 256 MiB | 16 MiB | 16 MiB | 16 MiB |
| Requests audited, besides the history | | 159 million | 64 million | 159 million | 159 million | 40 million |
| Violations; unanswered | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| The first 10 s: p50 and p99.9, ms | | 87; 215 | 58; 131 | 57; 189 | 66; 146 | 57; 98 |
| The worst 10 s with no burst or rebuild | 150 ms | **14 s** | **325 ms** | **18 s** | **4.6 s** | **182 ms** |
| With one | 250 ms | **83 s** | **1.3 s** | **37 s** | **13 s** | **265 ms** |
| Around North's loss of power | 400 ms | **22 s** | 383 ms | **1.3 s** | **540 ms** | **453 ms** |
| Around the machine's loss | 400 ms | 304 ms | 277 ms | **17 s** | 256 ms | 269 ms |
| Around South's | 1 s | **14 s** | 486 ms | **37 s** | **13 s** | 546 ms |
| The slowest close | 400 ms | **54 s** | **517 ms** | **2.3 s** | **3.8 s** | 298 ms |
| The longest wait | 10 s | **85 s** | 2.5 s | **46 s** | **14 s** | 0.9 s |
| South could vote after | | 45 s | 4.7 s | 21 s | 6.9 s | 2.0 s |
| The rebuilds of the machine and of South | | 36 s; 101 s | 15 s; 18 s | 12 s; 48 s | 8.1 s; 40 s | 2.5 s; 7.3 s |
| Bets rejected | | 19% | 0.3% | 14% | 10% | 0.3% |
| Changes of owner | | 185 | 40 | 157 | 78 | 36 |

- In A and C the load fell behind too, and in A its small machines were full. C's destroyed machine met the backlog of the burst before.
- B's two worst bursts were those in which a host took 2 to 3 cores from each of two or three nodes. From 120 s to 200 s, with two bursts, no 10 s had a p99.9 over 129 ms. Its 325 ms was while North caught up.
- **B's history was not yet in the archive when it began.** A volume ends with its day only once later entries have pushed it out of the segments. That took 5 million more bets, which were not audited,
  and the volumes were still leaving 135 s into the run. In the other runs all but at most one volume of the two nodes that we looked at were stubs at the start.
- In D every burst fell behind, and each backlog was gone before the next. It ran on other VMs than C, so the difference is not all the code's.
- We had expected E to keep its limits. Its 182 ms was just before North's loss or while North caught up. It also missed a fourth: after South's loss, p99 of the markets that stayed was **267 ms**, against 250. In D that was **10 s**.
- D and E came before `0e435e09`, which halved the garbage that a busy node may keep. That was not timed here.
- Closes are timed by two machines' clocks, which differed by 18 ms at least.

## What gave way
**Reads, at the hot owner.** The SDK sent all of a market's requests to its entrance. In a burst of A, the owner answered 424,000 reads a second, and no neighbour more than 50,000.
A route now names a **reader** too: the region's other copy. In C the owner answered 73,000, and the reader 244,000. By itself that did not carry a burst.

**Reads, in a rebuild.** A region that is being rebuilt cannot answer a local read. One of its nodes refused 334,000 a second, each with a long explanation, and sent 800 Mbit/s.
Such a region now has no reader, and the SDK goes straight to the other. We did not time that by itself.

**TCP's window.** `ss` showed connections between the regions with `ssthresh` at 28 packets and no retransmission. CUBIC's HyStart had taken jitter for a full link. One still had 1.7 MB unsent 15 s into the load.
Reno has no HyStart. We tried both in turn, with one node of 4 cores a region, and 80,000 bets a second on one market for 8 s, from idle. None of these was audited.

| | CUBIC: p99.9 in ms, and the witness's share of answers if over 1% | Reno |
| --- | --- | --- |
| 35 ms | 225; **3,054 (52%)** | 317 (11%); 182; 317 (14%); 549 (6%); 158; 154; 300 (11%) |
| With 10 ms of jitter | **575 (51%)**; 202; 181; 455 (7%); **565 (80%)** | 207; 184; 304; 192; 238; 191; 267 |
| With 0.5% loss, at half the rate | 200; 127; 245 (2%) | 168; 275; 144 |

Our script spoilt seven more of CUBIC's before they began, and cut one of each short. So CUBIC lost the other region in 3 runs of 7 without loss, and Reno in none of 14. With loss both are [striped](packet-loss.md).
Not timed: to stripe whenever the window is full. On a thin link that is always.

**The hot owner's link.** Its tunnel carried 420 to 650 Mbit/s, or 65,000 to 85,000 packets a second. Beyond that a round trip within the region took 20 to 45 ms, and packets were dropped.
The owner needs 100 Mbit/s for each copy of a burst's log, and about 200 for its clients. Once it is late it needs more: the witnesses get the log, other nodes relay it, and refused bets and reads come again.
[Sparing two of the witnesses](sparing-the-witness.md#with-three-seats) came of this. C's first burst held about 245,000 bets a second for three seconds, with a p99.9 under 500 ms, and then tipped over.
In a later one with quiet hosts and no drops, the owner's loop was also at work 82% of the time. The nodes' profiles have no peak: system calls are 16%, and nothing else is 4%.

## The short runs
Each is the first minute, with no history, fault or audit, on one of three sets of VMs. The figure is the worst second's p99.9 from the first burst until the second, in one sixth of the load. The hosts' share changed from run to run, so these do not rank the options.

| Set | | Scale | |
| --- | --- | ---: | ---: |
| 1 | With readers and [rests](rests.md), twice | 1 | 11 s; 10 s |
| 1 | The same | 0.5 | 332 ms |
| 2 | The same | 1 | 14 s |
| 2 | Reno | 1 | 15 s |
| 2 | Reno, and one seat at the witness | 1 | 9.2 s |
| 2 | Those, and [credits](credits.md) that allow 200 ms of queueing, not 70. The hosts took 4 cores or more from a node and from a load | 1 | 16 s |
| 3 | As C, but with packets of 60,000 bytes | 1 | 9.2 s, and 3.3 s in the second burst |
| 3 | That, with 200 ms of queueing | 1 | About 0.5 s, and over 8 s in the second |

**We had taken the link for the only limit, and set 3 shows that it is not.** With large packets almost none were lost, and three bursts of four still tipped over.
The one that held is the only whole burst that ever did. So credits may refuse mere jitter, as we had guessed, but one burst does not show it.

## What tips a burst over
These are 27 more short runs at scale 1, on three new sets of VMs. Each has two bursts of 250,000 bets a second. A figure is the thousands decided a second during one burst, from a sixth of the load.
Builds took turns within a set. None of this was audited, and the rows that lighten the load or lengthen a timer are for diagnosis only.

| Set | | Thousands a second | The worst second's p99.9 |
| --- | --- | --- | ---: |
| 4 | As it was | 224, 244 | 2.4 s |
| 4 | No reads | 246, 247 | 481 ms |
| 4 | Single calls sent as batches | 247, 244 | 296 ms |
| 4 | `lease` and `stand_in_after` of 2 s, and no node steps aside | 218, 241 | 2.4 s |
| 4 | Compression | 205, 157 | Over 7 s |
| 4 | Compression, and 200 ms of queueing | 147, 191 | 8.3 s |
| 5 | As it was | 189, 144; 239, 190 | Over 7.7 s |
| 5 | Smooth growth | 115, 184; 145, 105; 184, 125; 174, 160 | 15 s |
| 5 | That, in huge pages; and with compression too | 141, 129; 146, 209 | 11 s; 8.6 s |
| 5 | Smooth growth and compression | 149, 114; 147, 148 | 9.1 s |
| 5 | Those, and 200 ms of queueing | 143, 155; 131, 99 | 13 s |
| 6 | As it was (`67f5e67f`) | 220, 238; 222, 236; 224, 240 | 3.4 s |
| 6 | Smooth growth (`86263d27`) | 165, 241; 169, 173; 107, 191 | 23 s |
| 6 | That, with [a queue for reads and smaller grants](the-start-of-a-surge.md) (`afe3cd18`) | 241, 151; 168, 244; 121, 242 | 13 s, but 359 to 802 ms in the three that held |

In most of set 5, a host took 2 to 5 cores from a node that has a copy of both hot markets.

**The hot owner's one loop has no slack.** In a burst it used 87% of a core even when every bet came in a batch, while about half of its machine was idle. So it cannot work off a stall before the burst ends.
Either the reads or the single calls are enough to make the difference. We saw two kinds of stall.

- **The table of accounts' totals doubles.** Its 256 parts fill evenly, so all double near 1.57 million accounts, which the day reaches 2 to 4 s into each burst.
  That took 160 ms of the owner's loop within 0.6 s, and 130 of a follower's. A burst that had held until then tipped over at that moment.
- **A copy is late,** because its host took its cores. With three seats the witnesses are then sent the log too, and the owner sent up to 720 Mbit/s and lost packets.

**It stays down because that same loop does the refusing.** The other nodes' credits let in more than the owner's queue may hold. Once that has stood for 300 ms, the shard refuses bets and reads alike, after they have crossed a link and been decoded.
In one collapse the cluster refused about 300,000 bets and 250,000 reads a second, and decided 150,000. The owner spent as long decoding requests as in a good burst, and as little as a third as long applying bets.
Turns then reach 100 to 400 ms, and live owners are deposed. Failovers do not begin it: with timers of 2 s a burst fell behind all the same.

### Two mends that failed
**Smooth growth** (`03790f80` and `86263d27`) gave the table's parts different sizes, and kept queues in blocks. The table's growth fell to 40 ms or less in a burst.
The longest push of a backlog of 40,000 calls fell from 85–143 ms to under 1, and `BenchmarkBets` did not change. We kept it on those figures, which was a mistake:
in set 6, five bursts of six collapsed with it, and none without. We did not find out why, nor which half is to blame. `22f11b03` took both out.

**Compression** had a stream's writer put each batch of over 4 or 8 KB through zstd. The owner then sent about 350 Mbit/s where it had sent 500, partly because it decided less, and no burst was the better for it.
So bytes are not the first limit. It was not committed. Huge pages and more queueing showed no gain either.

## What is left
None of these was tried.

- **Take work off the owner's loop.** Reading and decoding peers' frames is 13% of it, and sending frames and answers 11%. Neither needs the ledger.
- **Refuse where a bet enters.** An owner could tell the other nodes how long its queue is.
- **A rebuild fills its donors' links.** In B they sent 380 to 540 Mbit/s and retransmitted up to 2,500 packets a second, and p99.9 was 470 ms in the worst of those seconds.
  Its window shrinks only at 40 ms of delay, and these links drop packets from about 20.

## What should make us decide again
A run on machines with real links and cores of their own. For Reno, a thin link on which it loses leases that CUBIC keeps.
