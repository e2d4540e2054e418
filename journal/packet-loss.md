# Packet loss between the regions: more connections, or BBR

2027-01-04. Nodes have since come to [dial with Reno](big-day-on-separate-machines.md#what-gave-way), and not CUBIC.

- **Decision:** a stream that sees a retransmission is striped over up to 32 TCP connections, and sends late bytes again on another of them. While the link is full it goes back to one.
- **The number:** at the peak, the worst p99.9 was 144 ms at 0.1% loss, where it had been 41 s, and 237 ms at 1% loss with 20 ms of jitter.
- **Price:** at 1% loss, about 14% more CPU and 14% more bytes between the regions. About 500 lines, which work only on Linux. Protocol version 5.

## The problem
The review of `0ee9350` found that with packets of 1,500 bytes and 0.1% loss, South fell behind for good. We saw the same: p99.9 was
41 s, 9.7% of the answers rested on the witness, and a shard changed owner.

CUBIC takes every loss for congestion. That limits one connection to about 1.2/√loss packets a round trip: 1.6 MB/s at 0.1% and 35 ms,
and 0.5 MB/s at 1%. The busiest pair of nodes needs 2.2 MB/s. Besides, everything waits behind a lost packet, for 200 ms or more if it
was the last one sent or is lost again. We had forced CUBIC ourselves, because BBR had the longer tail. The earlier checks missed the
price since they ran on loopback, or on VMs with packets of 60,000 bytes, and never lost one. The rig's relay cannot lose packets: it ends TCP.

## The options
1. **Switch a connection to BBR after three retransmissions.** 30 lines. Commit `c079111` has it.
2. **Stripe the stream** (`internal/transport/peer/striper.go`). Its bytes are numbered, and each chunk goes on the first connection whose
   congestion window has room. `TCP_INFO` says what is acknowledged, so the protocol needs no acknowledgements of its own. A chunk that is
   a round trip old is sent again on another connection. The receiver restores the order, so Raft sees no gaps.
3. **QUIC.** Not built. quic-go also backs off at each loss, with one window for all its streams, so we expect the same limit.

## The setting
Rented VMs: three of 4 cores in each region, a witness of 2 and a load machine of 8, with packets of 1,500 bytes. Round trips were 35 ms,
and 50 ms to the witness. Loss is each way. Three such clusters ran side by side, and each run began with empty disks. The load was the peak unless
a row says otherwise. A UDP probe crossed the same links every 5 ms. The hosts took up to 45% of some VMs' time, so small differences mean little.

    homeward load --cluster cluster.json --duration 60s && homeward audit --cluster cluster.json load.history

## The comparison
p99.9 in ms, for every run. "Striped" is the first version here, which had no limit for a full link.

| Link | One CUBIC connection | BBR | Striped |
| --- | --- | --- | --- |
| No loss, 60 s | 89 | 68 | 126 (a) |
| 0.1% on all links, 60 s | 41,390 | 156, 156, 169 | 109, **995** (b) |
| 1% and 20 ms of jitter on all links, 60 s | | 214, 253, **647** (b) | 208, 211, 301 (a) |
| 1% between the regions, the witness dead after 17 s of 60 | | 171, 184 | 158 |
| 1% between the regions, 200,000 bets/s, 30 s | | 198 | 184, 202 |
| 3% between the regions, 30 s | | 199 | 204, 207 |
| Each node capped at 10 Mbit/s to the other region, 30 s (c) | 235, 243 | 1,169, and **shards changed owner** | 359 |
| Cores used by all nodes at 1% with jitter | | 6.1 to 6.2 | 6.8 to 7.5 |
| Mbit/s from North to South, the same | | 50 to 51 | 60 |

- (a) The probe stalled too, for 134 and 263 ms.
- (b) Both on one cluster, each for a second or two, and the servers' probes saw nothing. Its load machine had lost 670 s of CPU to its host
  in a quarter of an hour, and in the run of 995 ms it sent a third of that second's bets. So we suspect that machine, but did not prove it.
  We then replaced two load machines, and gave all three a probe. No later run had such a stall.
- (c) We did not wait for these audits. All the others passed.

**We had expected BBR to lose clearly, and it did not.** In the review's plain probe, one BBR connection had a p99.9 of 279 ms at 0.1%
and 577 ms at 1%. In Homeward a second replica and the witness probably hide its stalls. At 1% and above it is as fast as striping, and cheaper.

We kept striping for two reasons. It needs nothing of the host, whereas a service that is not root gets BBR only if an administrator has
loaded and allowed it, and otherwise would fail silently as before. And on a full link BBR kept the loss at 7%, and leases ran out. That was one run.

## What failed
**Striping made a full link worse.** It first stopped opening connections while the round trip was twice its minimum. But the queue
drains now and then, and connections only accumulated: 150 on one node, 13% loss for the probe that shared its link, and seven streams redialled.
Now the number in use halves for each 250 ms with a standing queue, or with over 5% loss, and otherwise grows by one. In three runs of the
capped link, p99.9 was 230, 236 and 245 ms, as with one connection, and no stream was redialled.

**That rule then took resends away from the control channel.** A quiet stream needs many seconds to collect a sample of 200 packets, so one
bad second was held against it for all that time. `TestARenewalDoesNotWaitForATimeOut` caught it. A sample now lasts 2 s at most.

## As it stands
Every run is here, and passed its audit. No shard changed owner under load, but by North's death. The first figures of the first two
rows, and the last two rows, are from the transport of `e055230`. The second figures are from `ca2f22f`.

| Link | p50 | p99.9 | Answers on the witness | The probe's longest gap |
| --- | --- | --- | --- | --- |
| 0.1% on all links | 46 to 49 ms | 123, 143, 144; 109, 110, 129 ms | none | 113 ms |
| 1% and 20 ms of jitter on all links | 103 to 109 ms | 207, 218, 234; 205, 210, 237 ms | 0.2 to 0.4% | 68 ms |
| 1% between the regions for five minutes, then the witness dies | 66 to 67 ms | 152, 153, 159 ms | 0.03% at most | 78 ms |
| The same, then North dies. The slowest bets took 0.82, 0.99 and 1.07 s | 63 to 65 ms | 292, 302, 399 ms over the whole run | | |

After the witness died, the worst second had a p99.9 of 201 ms. In the second when the loss began, it was 167 ms. Before North died, it was 208 ms at worst.

**Again at `ef3477a`,** with [the detour](a-region-that-lags.md) in place: at 1% loss and 20 ms of jitter for 60 s, p99.9 was 201, 199 and 197 ms, and 0.1 to 0.3% of the answers rested on
the witness. No shard changed owner under load, the audits passed, and the probe's longest gap was 74 ms. But stand-ins began and ended so often that each cluster logged about 8,000 lines
about them. We did not repeat the other rows on this code.

**Without loss** we compared it with the code just before, in runs of 30 s, swapping the two between the three clusters. Each cell lists the clusters in order.

| | Before | `e055230` | Before, again | With `6c5ce9b` |
| --- | --- | --- | --- | --- |
| The peak: p99.9, ms | 70, 93, 66 | 63, 113, 95 | 66, 118, 81 | 76, 123, 90 |
| The peak: cores | 6.36, 6.39, 6.27 | 6.59, 6.56, 6.27 | 6.29, 6.18, 6.60 | 6.34, 6.16, 6.58 |
| 500,000 bets/s: p99.9, ms | 226, 2,689, 215 | 223, 10,581, 222 | | |

`e055230` cost about 2% more CPU, and `6c5ce9b`, which saves a TLS record for each write, took that back. The peak's p99.9 was higher in five
pairs of six, by 11 ms on average over all six. The old code alone varied by up to 25 ms on one cluster, so we can neither confirm nor rule out a small loss.
At 500,000 the second cluster held with neither build: its load machine sent bets seconds late. We did not wait for those two audits.

## Bandwidth
Mbit/s of TCP payload at the peak, with the hot market in North, at `e055230`. Packet headers come on top.

| | North to South | South to North | North to the witness | South to the witness |
| --- | --- | --- | --- | --- |
| No loss | 55 | 39 | 0.3 | 0.3 |
| 1% loss with jitter | 60 | 41 | 20 | 9 |
| The witness standing in for most bets | | | 22 | 11 |
| No loss, 500,000 bets/s | 286 | 267 | 3 | 4 |

## What this does not show
The loss was random, not in bursts, and packets were never reordered. Jitter that doubles the round trip, or random loss over 5%, is taken
for a full link, and gets one connection. A policer was tried only in a model. Connections stay open until their stream is replaced.
