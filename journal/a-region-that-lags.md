# A region that lags

2027-01-04. **Partly replaced** by [one view of each peer](one-view.md). The detour is gone: every frame now goes round a late link. The bound of 3 s stands, but not for a region that is slow.

- **Decision.** While the link between the regions is cut or too thin, the log goes by way of the witness. If a living region still falls 3 s behind, its
  shard's owner refuses bets.
- **The number.** After a cut of one minute and then the loss of North, the hot market was down for 19 s. Now, after a cut of five, the slowest bet takes 1.1 s.
- **Price.** The witness's links carry the log once for each replica beyond the cut, besides its own copy. A region with very slow disks slows the other.

The 19 s is from the review of 0ee9350. Ours is the worst of six runs. Both are from [separate machines](#on-separate-machines).

## The problem

While the witness stood in, nothing limited how far the other region fell behind. Every answer was right, and durable in two sites. But when the owner's
region then died, the witness had to lead and send the whole backlog, at the pace meant for catching up beside live bets. A cut of one minute was
enough to break the promise of 10 s.

## The options

We built the last two, and only reasoned about the others.

| Option | Why, or why not |
| --- | --- |
| Only catch up faster | Needed anyway, and done: a leader that takes no bets is not paced, and keeps 8 MiB in flight. But the time still grows with the cut. |
| The witness serves its own log to the region behind | Each entry would cross the owner's link to the witness only once. But it is a second way to replicate, beside Raft's, with its own rules for epochs and trimming. |
| **The witness passes the owner's messages on** | To Raft this is only a slower link, so no safety rule changes. It is about a hundred lines. |
| **Refuse bets** | The only thing that bounds the lag when no path is good enough. Alone, it would turn every cut into an outage. |

Renewals, reports and votes never go round. If they did, there would be a second notion of "in touch", and ownership would depend on it.

## Telling a thin link

A cut shows as silence. A thin link does not: heartbeats have a connection of their own, and get through while the log queues. So a probe rides with the
log, and heartbeats echo it. The harder question is when to go back, because the link looks healthy as soon as the log has left it.

We built two answers. Each row is one run of 30,000 bets a second over a link of 12 Mbit/s, on one very busy machine, where the healthy p99.9 was 90 to 220 ms.

| Design | p99, ms | p99.9, ms |
| --- | ---: | ---: |
| Leave after 350 ms without an echo, and go back after 10 s, doubling. Only appends and acknowledgements go round (96f936f) | 773 | 1,387 |
| **Leave also for a queue of 100 ms that stays. Go back only after a trial with padding. Forwarded bets go round too** | 240 | 313 |

The first design had two faults. The pairs of nodes with least to send stayed on the link and kept it full, just under the threshold, and a bet from the other
region stood in that queue twice. And every return to a link that was still thin was tried out on real bets. Now the traffic stays on the detour while
the link carries padding of the same size for 2 s. Pairs go back one by one, for as long as there is room. The price is up to 14 s on the detour after the link has mended.

## Which region may hold bets up

Only one that is alive and *was* keeping up. One that has been down for an hour would otherwise stop the shard by coming back. A region counts as down
after a second without progress, which is well before the 3 s. The status estimates the takeover from the bytes that it lacks, at 10 MiB a second. Our first
guess, 32, gave 4 s for a takeover that took 12 on a busy machine. It is still a constant, and not a measurement of the cluster's own links.

## What we got wrong

**Bets waited for the detour.** It made the other region "up to date" within the 120 ms, so the stand-in ended, and bets waited two trips to the witness and
not one. An old test noticed that the witness never stood in. A region that answers by detour now counts as not heard.

Five tests had used a cut to keep a record from a region. They now cut the way round too.

**The detour could spoil the witness's own link.** In the simulator, with the regions cut and the witness's links thin, 3,000 bets of 3,000 had been accepted without a
detour, and 89 with one. Those links are now probed too, no detour uses a thin one, and what is passing through waits behind the witness's own appends. That gives 2,940.

**The dead went on renewing.** An independent check filled a link of 1 Mbit/s with reads, which take no detour, and then killed a region. Its renewals drained from the queue for 12 to
23 s, and each bound the voters anew. Heartbeats now time their own round trip, and renewals are ignored while that is over 3 s. Ignoring one is always safe. The same run now takes 2.5 s.

**A region that was rebuilding held bets up,** if it had been wiped while the shard was idle, and so had never looked behind.

## On separate machines

[The setting](packet-loss.md#the-setting) is that of the runs with packet loss: the peak, packets of 1,500 bytes, and three clusters side by side. Each cell
lists all three, and every run is here. Every bet was answered, and every audit passed. A region died silently: we cut it off from everything, and then cut its power.
Where North stayed dead, only South was audited. Times are in ms, and a bet counts in the second in which it was due.

**Five minutes of a bad link, and then North dies.** The goals were a p99.9 under 400 ms, and bets on every market within 3 s. Both were met.

| The link between the regions | p99.9 in those minutes | The slowest bet after North's death | South's markets: the worst second's p99 after it |
| --- | --- | --- | --- |
| Cut, at `ef3477a` | 242, 268, 241 | 1,087, 1,087, 904 | **424**, **402**, 208 |
| Cut, at `0b196d8` | 245, 259, 229 | 847, 783, 811 | 217, 239, **331** |
| 25 Mbit/s each way, as 8.3 for each node, at `ef3477a` | 224, 268, 218 | 1,015, 977, 960 | 177, 243, 179 |

The worst second of a cut had a p99 of 365 ms, and of the thin link 441. No shard changed owner before North died. But South's markets missed their 250 ms, in the second in which the new owners worked off their backlog, and the probe saw no stall.
`fd3b82a`, which lies between the two builds, lets quiet shards go ahead of that backlog. One run in three still missed, and we have not traced it.

**The witness needs more bandwidth than we had said.** On the thin link it got 72 Mbit/s from North and 45 from South, and sent them 36 and 52. In the cut, each figure was 4 to 11 lower.

**Markets that stay.** In one run of 165 s, North died and returned, then South did, and then the regions were cut apart. Each fault lasted 20 s. The goal was a p99 under 250 ms
in every second, and **it was missed**. Beside the load ran a stock client, made of `net/http` alone, with 1,000 bets a second on markets of its own, which were not audited.
It picked any node that `/readyz` had passed, asking once a second, and tried the other region after an error or 120 ms.

| The worst second's p99 | The SDK, `ef3477a` | The SDK, `0b196d8` | Stock, `ef3477a` | Stock, `0b196d8` |
| --- | --- | --- | --- | --- |
| North dies | 187, 178, 178 | 187, 200, 182 | **283**, 222, 243 | 226, **261**, 215 |
| North returns | 126, 127, 174 | 142, 144, 123 | 85, 90, 94 | 112, 87, 67 |
| South dies | 178, 180, 198 | 181, 240, 187 | 212, 206, 193 | 194, 230, 194 |
| South returns | 157, 133, 126 | 138, 138, 126 | 81, 80, 78 | 77, 109, 84 |
| During the cut | **268**, **329**, 242 | **341**, **352**, 247 | **264**, **327**, 242 | **325**, **342**, **250** |
| The cut heals | **250**, 239, 208 | 228, 224, 206 | **250**, 237, 208 | 230, 225, 206 |

On the markets that moved, no bet took over 0.8 s. The stock client's p99 rests on five bets a second, and we did not trace its misses when North died.

**The detour has made a cut slower for bettors.** A cut's p99 [was once 122 ms](when-a-cut-heals.md), on one machine, because the region without the owner refused a bet at once.
Now half of the bets take 170 ms or more, which is the client's 120 ms and then a trip to the witness. The audit saw 29 million answers to 20 million bets, so most of those were answered by both regions.
That puts p99 at about 220 ms, and any delay at the witness takes it past 250. Its machine was about 85% busy, counting what its host took, though Homeward used only half of one of its two cores.
The probe's round trip to it rose from 50 ms to as much as 128. So the seconds over 250 ms may be that machine's, but the thin margin is ours.

## Not done

- A replica that restarts during a cut gets no log until the cut ends, because vouching does not take the detour.
- During a cut, a bet that enters in the region without the owner is not refused at once, so its client waits 120 ms before it tries the other region.
- An entry still crosses to a region once for each replica there.
