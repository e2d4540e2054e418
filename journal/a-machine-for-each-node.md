# A machine for each node

2027-01-10. **On rented machines the big day missed every limit on time, in each of five runs. No answer was wrong.**
Their hosts took so much of them that the drill called every run void, so we still do not know what machines of one's own would give.
One miss came with quiet hosts too: a region's loss in a burst costs over 2 s. **With funded accounts the day collapsed in its first burst.**

## The questions
[Runs on one machine of 32 cores](where-the-time-goes.md) had left these. There, the hot owner's loop was 96 to 100% busy in a burst, threads waited for a core while 7 cores idled, and 2 cores of steal turned 300 ms into seconds.

| Question | Answer |
| --- | --- |
| With a kernel and 8 cores for each node, does the big day keep its limits? | **Not on these.** Threads still wait for 4 to 10 cores while 22 or more idle, so one kernel is not needed for that |
| Is the hot owner's link then the limit? | No. It sends 460 to 580 Mbit/s in a burst, and TCP sends about 20 packets a second again |
| Does a loss of power, after which no connection is reset, cost more than a kill? | No |
| Do 100 million funded accounts fit, and what are the waits then? | **Not shown.** Their reserve does not fit on these disks. With [16 million](#funded-accounts), bets waited for up to 126 s |
| Do eight nodes a region carry 1.7 times what four do? | 1.9 times at saturation, in two pairs of runs, but 1.4 in a spoilt third. **Not audited** |

## The setting
Four VMs of 8 cores a region, 35 ms apart, and three witnesses of 2 cores at 50 ms. Four more of 8 cores sent the load, with no delay to any site. Each node had 8 GiB of disk. Settings were the defaults.

- **Tunnels** carry all traffic, and took about 1.3 cores of each node. Their packets were of up to 60,000 bytes, which flatters TCP.
- **Processors** differed by a factor of 2: one loop took from 157 to 335 ms on different VMs.
- **Hosts** took up to 4.9 of a VM's 8 cores for 15 s on end (`steal`), from the load's machines too. It moved from one VM to another within a minute.
- **We swapped VMs that lost the most,** as [the manual](../docs/performance.md#sizing) says: three after run 1, and five after run 3. The new ones soon lost cores too. Runs 3 to 5 were on another set than 1 and 2.
- **A loss** was a cut, which took 0.2 s to reach every machine, and then a loss of power that dropped unsynced writes. North's came at 32.5 s. South's came at 82.5 s, in a burst, and its disks were emptied. Each was back 10 s later.

## Every whole day
`homeward drill big-day --cluster cluster.json --seed 7`, with `--start`, `--faults` and `--others`. Each audit passed, on 64 million requests, and none was left unanswered. Times are p99.9 in ms, unless they say otherwise.

| | Limit | 1 | 2 | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Build | | `3600911a` | `eac4b4f6` | `8f7ddeb7` | `8f7ddeb7` | `8f7ddeb7` |
| Stolen of the nodes' 64 cores, on average | | 6.8 | 9.4 | 11.8 | 5.8 | 6.9 |
| p50 of the day | | 143 | 145 | 177 | 146 | 131 |
| The worst 10 s with no burst or rebuild | 150 | **653** | **1,492** | **1,119** | **735** | **445** |
| With one | 250 | **5,878** | **1,298** | **1,531** | **4,760** | **1,884** |
| Around North's loss | 400 | **485** | **459** | **5,579** | **477** | **460** |
| Around South's, in a burst | 1,000 | | **1,346** | **2,279** | **2,304** | **2,111** |
| The slowest close | 400 | **414** | **612** | **767** | **895** | **720** |
| The longest wait, s | 10 | 6.3 | 3.7 | 5.7 | 5.5 | 2.5 |
| Bets rejected | | 5.3% | 0.9% | 2.1% | 3.4% | 2.0% |
| South's rebuild, s | | | 32 | 37 | 25 | 30 |
| The load's own lateness, which the waits include | | 1,492 | 41 | 658 | 903 | 1,205 |

In run 1 our script cut South 10 s late, outside the burst, and for only 1.5 s. A bet cost 119 to 126 µs of the nodes' CPU, without the tunnels.

## Where the time goes
This is run 5. A script on each VM read `/proc`, `ss` and `/metrics` once a second. The columns are [those of one machine](where-the-time-goes.md#method), and cores are summed over the nodes that were up.
A pair gives the middle node and then the worst, or for p99.9 the middle second and then the worst. The least wait is 36 to 71 ms, and 288 around a loss.

| Phase | p99.9 | Computing, cores | In the kernel | Waiting for a core | Tunnels and the rest | Stolen | Idle | Loop, % | A turn, ms | Sync | Line | Sent, Mbit/s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Calm, 3 to 19 s | 246; 506 | 9.9 | 3.5 | 5.0 | 10.3 | 9.8 | 29.0 | 49; 60 | 1.7; 2.8 | 1.8; 9.1 | 0; 0 | 75; 164 |
| Burst, 20 to 25 | 288; 354 | 14.2 | 5.1 | 10.0 | 11.0 | 9.6 | 22.1 | 62; 71 | 2.6; 4.1 | 3.4; 14.2 | 0; 0 | 156; 476 |
| North dies, 32 to 35 | 358; 533 | 5.6 | 2.3 | 4.8 | 4.2 | 7.3 | 11.6 | 59; 72 | 2.4; 4.9 | 6.5; 21.2 | 0; 0 | 124; 230 |
| It is down, 35 to 42 | 259; 358 | 6.5 | 2.3 | 3.9 | 4.7 | 4.4 | 13.3 | 54; 65 | 2.0; 3.2 | 2.7; 7.1 | 0; 0 | 132; 246 |
| It returns, 43 to 49 | 353; 524 | 11.0 | 4.3 | 5.6 | 10.2 | 6.7 | 30.5 | 49; 64 | 1.4; 2.6 | 2.5; 4.5 | 0; 0 | 95; 384 |
| Burst, 50 to 55 | 279; 498 | 14.9 | 4.9 | 9.7 | 11.2 | 6.5 | 24.5 | 57; 77 | 2.2; 4.0 | 3.3; 9.7 | 0; 0 | 157; 508 |
| Calm, 60 to 79 | 217; 348 | 10.5 | 3.7 | 5.1 | 11.1 | 7.8 | 29.3 | 45; 59 | 1.3; 2.3 | 2.0; 3.8 | 0; 0 | 75; 167 |
| South is wiped in a burst, 82 to 85 | 1,903; 2,216 | 8.5 | 2.9 | 5.5 | 5.7 | 1.2 | 12.4 | 54; 81 | 2.0; 8.5 | 2.1; 6.6 | 1,291; 1,432 | 236; 497 |
| It rebuilds, 93 to 109 | 251; 1,947 | 10.9 | 4.2 | 5.4 | 10.0 | 6.0 | 31.5 | 48; 61 | 1.1; 2.4 | 1.8; 3.5 | 0; 0 | 146; 406 |
| Burst in the rebuild, 110 to 115 | 617; 707 | 14.2 | 4.7 | 8.8 | 10.4 | 6.2 | 26.8 | 53; 76 | 1.9; 7.9 | 3.1; 7.2 | 0; 20 | 242; 530 |

### Why the last were last
- **Mostly, a slower machine.** A node that loses 3 or 4 cores has syncs of 6 to 30 ms where the others have 1 or 2, and every shard has a copy on half of a region's nodes.
  Run 3's 5.6 s came while North was down, and three of South's four were losing 3 to 4.4 cores each.
- **Or a slower load.** One of its four machines lost 4.9 cores for much of run 4. Run 5's 1.9 s at 100 to 110 s is not in the drill's own quarter, where no second passed 240 ms, and no node had a line then. One of the others was losing 4.7 cores.
- **At the loss in a burst, more work on one node.** In run 5 only 1.2 cores were stolen then. The hot market's new owner served 0.67 s after the cut was due, and the other shards' owners after 0.36 to 0.44.
  Its loop then worked 81 to 84% of the time, while the node also answered 265,000 to 543,000 reads a second. The lines stood at 1.2 to 1.6 s on all four nodes until the burst ended, although two of their loops were half idle.
  So one region does not work off a backlog during a burst. We did not trace whether the loop or the line's window holds it back, nor why run 2's older build did better.
- **In the last burst, the rebuild.** Its donors sent 70 to 340 Mbit/s of it during the burst. In run 4 the first node to be whole was at once an entrance, a reader and a donor, and its line reached 3 s.
  No rebuild ended before its run's last burst had.

### The hot owner
In a burst with no fault and little steal on that node, its loop works 71 to 86% of the time, and 2.6 to 3.7 of its cores idle. That is little to spare: in run 1 it lost 2.4 cores in the last burst, and bets waited 5 s.
Of 4 s of run 4's first burst, its loop and its workers spent 1.5 s taking calls and 0.8 s applying them. Within those, 0.8 s went on fetching keys and totals from memory, and 0.4 s on deciding.

| It sent, Mbit/s | Calm | Burst |
| --- | ---: | ---: |
| To each of the three other copies | 28 to 32 | 80 to 90 |
| To clients | 53 | 124 |
| To the witnesses together | 1 | 64 to 101 |
| In all | 164 | 476 to 508 |

That is run 5's first two bursts, and the calm before them. The log crosses between the regions twice, so sending it once would save a sixth. That would not have shortened any of these waits.

## Power against kills
The figure is p99.9 of the drill's own quarter of the load, for the answers of the second in which North died. The kills ended short runs, which were not audited.

| | ms |
| --- | --- |
| A cut and a loss of power, in runs 1 to 5 | 453, 465, 506, 445, 508 |
| `SIGKILL` | 517, 512, 455, 508, 543, 660, 496 |

Either way, an owner is replaced only once its lease has run out.

## Resting when woken late
Nodes [rested](periods-of-turns.md) for 3.6 ms in the calm with half their cores idle, since a busy host wakes a thread late. We tried a build that ignores late wakes. One short run looked much better, with a p50 of 100 ms.
Then the two took turns, at `333d785c`, for 37 s each. **The waits followed the steal and not the build,** so the rule stays.

| | With the rule | Without |
| --- | --- | --- |
| Cores stolen in the calm | 17, 10, 14 | 10, 19, 13 |
| Its p50, ms | 153, 115, 166 | 132, 176, 141 |
| The burst's worst second, p99.9 | 1,616, 545, 1,192 | 1,095, 4,813, 4,391 |

One more run with the rule was spoilt: our script had left the run before it sending.

## Eight nodes against four
Each node had a VM to itself, and was held to two of its cores so that four machines could offer enough. The build was `19619e5a`.
`homeward load --hot-rate 0 --markets 20000 --duration 8s` sent streams at each rate in turn. Decided is the mean of the last 7 s.

| Nodes a region | Offered, thousands a second | Decided | p99.9 of the worst part, ms |
| --- | --- | --- | --- |
| 4 | 400, 600, 800, 1,000, 1,200 | 399, 597, 783, 911, **910** | 318, 634, 3,158, 3,045, 8,995 |
| 8 | 1,200, 1,600, 2,000, 2,400 | 1,179, 1,504, 1,708, **1,739** | 1,121, 4,184, 5,808, 9,151 |
| 4 | 1,200 | **937** | 10,224 |
| 8 | 2,000 | **1,807** | 8,139 |

Three more steps lacked parts of their load, which we had started too late. In those, eight took 400 with a p99.9 of 181 ms, and 1,285 of 1,500 with 6.9 s. **Four took 905 with 483 ms,** so the ratio can be as low as 1.4 from one minute to the next.
At saturation the fullest loops were mostly on the VMs that were losing cores. Our own time limits cut off each audit, at up to four fifths of the markets.

## Funded accounts
An account takes 512 bytes of each copy's reserve, and **256 of every witness's, since a witness has all the shards.** For 100 million that is 24 GiB at a witness, and as much on each of four nodes a region. The manual had not said so of the witness, and now does.

**32 million, on eight nodes a region,** at `19619e5a`. We had overlooked the witnesses. One machine opened the accounts in 126 s, each with a limit, and a node then took 1.4 to 2 GB of memory and at most 1.3 of disk.
The witnesses were empty, and yet full. They said so, and could not stand in, so **bets stopped whenever a region was down.** The drill waited for them, and the other three quarters of the load played the day without it.
900,000 requests were left unanswered. `homeward audit --partial --resolve` settled those, and passed on all 48 million and on 10 million accounts. An earlier try was stopped after 20 s, to allow more time for the opening.

**16 million, on four nodes a region,** at `8f7ddeb7`, on the VMs of runs 4 and 5, with three machines for the load. The accounts were open in 61 s, and the largest node took 3.1 GB of memory.
**The drill failed: the first burst tipped the cluster over, and it never caught up.** The audit passed, and the books balanced.

| | Calm, 3 to 19 s | Calm, 60 to 79 s |
| --- | ---: | ---: |
| p99.9 of the middle second | 677 ms | 82 s |
| Loops, % | 68 to 91 | 71 to 93 |
| The nodes' cores; stolen; idle | 20; 12; 22 | 27; 11; 16 |
| Lines | None | 3 s, on every node |

The longest wait was 126 s, and 3.4 million requests had no answer when the load gave up. Of 15 million bets, 7.6 million were accepted. A decided bet cost 309 µs.
Funded bets fill every node's loop, and not only the hot owner's, so there is nothing left for a burst. From 60 to 79 s the drill's third of the load was answered at 30,000 a second, and offered 33,000.
We did not trace why a cluster that had carried the calm could not do so behind a backlog. Nor can one run say how much of this is the hosts'.

## What we mended
- The drill waited three minutes in silence for a cluster that was not whole. It now says at `--start` what is missing.
- It said that the load had kept up, knowing only its own part. It now says so, and `homeward load` says if it fell behind. The drill still calls a run void only for its own machine's steal.

## What should make us decide again
Machines that lose under 1% to their hosts. To mend first: what a funded bet costs the loop, then the loss in a burst, and then a rebuild's donors in a burst. All three should show on one machine.
