# A region that lags

2027-01-04

- **Decision.** While the link between the regions is cut or too thin, the log goes by way of the witness. If a living region still falls 3 s behind, its
  shard's owner refuses bets.
- **The number.** After a long cut and then the loss of North, the hot market was down for 19 s. It is now down for 0.5 s.
- **Price.** The witness's links carry the log once for each replica beyond the cut, besides its own copy. A region with very slow disks slows the other.

The 19 s is from the review of 0ee9350, on separate machines. The 0.5 s is ours: one run, on one machine.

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

## Not done

- A replica that restarts during a cut gets no log until the cut ends, because vouching does not take the detour.
- During a cut, a bet that enters in the region without the owner is refused, though the witness could relay it. Clients try the other region.
- An entry still crosses to a region once for each replica there.
