# A path that cannot carry the load

2027-01-05. This stands. A queue is now [found sooner, and remembered longer](bugs/thin-link-stops-every-shard.md).

- **Decision:** the view finds a standing queue on the way to a peer. That path then carries only the log, one append at a time, sized by its acknowledgements. An owner whose majority needs such a path takes bets only as fast as they leave.
- **The number:** with the witness dead and a tenth of the bandwidth between the regions, a shard of the [matrix](matrix.md) decided nothing for 19 of its 20 s, once routing had landed. In 1+1+1 its longest gap is now 1.7 s, and in 2+2+1 4.8.
- **Price:** 250 lines, and one more notion in the view. A bet that would be forwarded over a congested path is dropped, so a client that never tries the other region waits 2 s for `unavailable`. Some such cells still stall.

## The problem
Routing goes round a thin link if it can. If it cannot, a tenth of the bandwidth should still give a tenth of the bets. It gave none, and the traces showed why:

1. Nothing slowed the sender. Each second of load queued ten seconds of frames, and Raft allows 8 MiB a shard.
2. Acknowledgements shared a connection with the other way's appends and forwards, so they waited in that queue too.
3. The owner saw no progress and stepped down. The next epoch queued the backlog again, behind frames that were now useless.
4. A neighbour's link looks well while it is idle, although it crosses the same bottleneck. So frames hopped between paths, each hop sending them again, and shards hopped between neighbours.

## The rule
Control and Live share a path but not a queue. So if a frame on Control arrives ahead of one on Live that is 400 ms older, Live has a queue. That needs no
baseline: a long path, a pause and a cut delay both alike. The heartbeats already confirmed both stamps (`peers/congestion.go`). While a peer is congested:

- Its appends are throttled (`shard/throttle.go`). The window is scaled so that an append takes 500 ms, plus one entry, as in FAST TCP. [A large one now takes a third of a second](bugs/suspension-behind-a-thin-link.md).
- Acknowledgements to it go on Control. Forwarded and relayed bets are dropped. Suspensions and changes to the registry still go.
- One relay is tried at each end, and no more over the same pair of sites. And a neighbour's word that it could do better is not believed.
- The owner refuses bets while an entry has waited 2 s for a majority, and the status says so. After that it takes a batch only when the last has left.

## What we tried
All were built, and played on 18 cells that had stalled. The rules for paths were being tuned meanwhile, so the steps are not pure.

| Step | Cells that passed |
| --- | --- |
| As it was | 0 |
| Acknowledgements on Control, and an owner that never gives up for want of progress | 8 |
| The throttle and the dropping, and an owner that is patient only while a voter is congested | 7 |
| And links to the witness as wide as the matrix [now has them](matrix.md#two-corrections) | 9 |
| And no hopping between paths or neighbours | 14 |

Three of the other four need a replica to catch up first, which no sender can hurry. Wrong guesses:

- **A window from each follower's quickest acknowledgement.** Shards that share a path measure each other's queue as distance, and one starved the other.
- **Congested for as long as the path stays late.** A path that is merely long would then never recover from one lost packet.
- **Judging only by frames that were sent anyway.** Once bets are dropped there may be none, so the queue seemed gone, and filled again. An empty frame now goes with each heartbeat.
- **Refusing bets for 2 s at a time.** In each gap the whole crowd of retries got into the log, and their clients gave up before it had carried them.
- **Presuming congestion on a link that had failed its trial,** and forgetting it on a path through the third site. They mended two cells, but
  throttled a witness whose link could carry its own copy (the script `detour-by-a-thin-witness`). Not kept.

## On real nodes
One run of each, on a busy machine, so this is only a hint. A quarter of the peak on 12 shards, the witness dead, and 1.5 Mbit/s between the regions for 25 s:

| | Bets a second, on average | In the last 5 s | New epochs |
| --- | --- | --- | --- |
| Before | 650 | 610 | 25 |
| With `6965265` | 1,000 | 1,900 | 35 |

Both passed the audit. The real nodes did not stall as the simulated ones had, probably because their entries are smaller against the link. They moved far too often, both before and after.
With 48 shards and 1 Mbit/s neither decided a bet. We think that the renewals alone need more than that, and did not measure it.

## What should make us decide again
- Congestion that is found where there is none, such as under packet loss. It costs forwarded bets a hedge.
- The first 400 ms still queue four seconds of frames, and a change of path doubles that. Most of the stalls that are left come from there. Only a transport that can withdraw queued frames would end it.
