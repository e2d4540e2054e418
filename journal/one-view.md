# One view of each peer, and one way to reach it

2027-01-05. This stands. It replaces the detour of [a region that lags](a-region-that-lags.md), and the slow disk's watch in [slow is not dead](slow-is-not-dead.md).

- **Decision.** One package judges whether a peer is alive or slow, and routes every frame below the shards, with at most one node between. A slow node behaves as a dead one if the others can do without it.
- **The number.** Cells of [the matrix](matrix.md) that miss a limit: 1,637 of 5,622 before, and 76 now. No single fault misses.
- **Price.** Each frame is copied once more, and kept until it is confirmed. A region that is too slow to keep up no longer holds bets back, so it may need more than 10 s to take over.

## The problem
Each slow fault had a cure of its own. The log took a detour, but renewals, votes and reads did not, so a restart during a cut stopped shards with every node up. A slow disk
stepped aside, but a starved node did not. These figures for `26e6541` are its review's. Ours are single runs of the same cases, on a machine with a load average of 100 to 200.

| Case | Before | With that node dead | Now |
| --- | --- | --- | --- |
| One node runs a tenth of the time, at the peak: p99 | 8 to 19 s | 45 ms | 230 ms |
| One node's uplink is 1 Mbit/s: p99 | 9 to 13 s | 55 ms | 105 ms |
| One node's uplink is cut: new epochs of a shard in 30 s | 8 | 0 | 0 |
| Restarts during a cut: shards of 8 that take bets | 4, 2 and 0 | | 8, 8 and 8 |

## Keeping frames in order
A throwaway prototype had shown that a change of path which reorders frames makes Raft send the log again, until the path changes again. We built only the last of these.

| Option | |
| --- | --- |
| A relayed path is one more connection of the striper | Order comes free, with TLS from end to end. But the simulator does not run the transport, so it would not play the choice of path |
| Number the paths, and drop what an older one delivers | Nothing is reordered, but what was in flight is lost. A forwarded bet then waits 500 ms |
| The receiver holds frames back until a gap is filled | It needs a buffer and a time-out, and a gap on a cut link is never filled |
| **The sender keeps frames until they are confirmed, and starts each new path with them** | Every path then delivers a run with no gap, so the receiver only drops duplicates. It takes four lines there |

That also made the old trial with padding needless. Duplicates are harmless, so on trial the real frames take both paths, and whichever arrives first counts.
The receiver drops a frame only if *another* path has overtaken it. Otherwise the node would hide the simulator's reordering and stragglers from the shards.

## What is slow
There is one figure: what the node would add to a bet's wait. It sums a sync, two late turns, and the queue on its best path to another site. A node compares that with
the best node in the regions. We did not use the median, since with a region starved and one more slow disk, the median node is slow and the one good node is ignored.

## What we got wrong
The matrix found most of these within minutes of each change. None broke a promise of safety.

- **Distance is not slowness.** The first figure included the round trip. A witness 80 ms from regions that were 4 ms apart was slow for ever (seed 11).
- **The best round trip ever seen** was once read by a wrong clock, and made a good link late for good. The best now drifts upwards.
- **An idle link always looks well.** Shards left a loaded thin link for an idle one that was as thin, and came back. Links now count only against the other region, and only if its links are loaded. Two neighbours share the verdict.
- **A slow owner stepped down, and stood again,** 25 times in 20 s, because its log was the longest. A node that the others can do without now leaves them the election, and they leave it out of their poll.
- **An owner with no majority stepped down,** and was elected again at every flap of a link. It now stays, marooned, if nobody that it hears could do better. Likewise an owner whose entries get nowhere.
- **When a node dies, every link to it turns late, but not in the same beat.** For a moment the witness would seem to offer a way round, and get 200 ms of the log twice, just as a failover needs its links. A relay's word must be newer than the lateness.
- **A probe on the live channel, echoed at once,** cost two packets a beat. On a link that was four fifths full that was enough to fill it. Probes now share the heartbeat's packet, and a sample of the live frames is timed.
- **Relayed heartbeats alone can overload a link.** With the regions cut and the witness's links thin, 911 bets of 1,000 were accepted, where the old detour lost none. Successive changes made that 971, 993, 997 and, at each of ten phases, 1,000.
  Relayed data travels with catch-up. Relayed heartbeats give way on a late link, [unless only its bets are late](bugs/a-thin-witness-drops-heartbeats.md). A relay that has overloaded a link rests, and returns on probation. And a link that is late under relayed frames sheds those before its own frames move.
  We took the last of these out again, as one rule too many, and 4 to 11 bets were refused.
- **Probation for every relay that had ever failed** kept bets from a good neighbour for a second, just after its restart, and cost the owner its shard.
- **A starved follower's promise seemed to run out between its reports,** so the witness stood, and deposed a healthy owner. A follower that is not asking for reports now counts as bound.

A review found two more, which the matrix does not look for. The first was a wrong answer.

- **A deaf voter agreed with a fast clock.** A heartbeat's delay was taken to be the age of the frame that it confirms, and that grows while the peer hears nothing. With the witness deaf and
  North's clocks 2 s fast, a bet with a second left was rejected as too late. Now only a new confirmation can lengthen the delay. The referee missed it because it allows a deadline ten minutes.
- **Two neighbours kept each other slow,** each on the other's word. If the other region then died, no node was ready. They now share the verdict only while that region has a sound node, and only for their links.

## What it retired
The detour, its padding and its echo. The slow disk's own watch and back-off. Five fields of `Report`, which repeated a node's facts for every shard, and each replica's
own record of when it had heard a peer, of that peer's clocks and of its syncs. `Stalled` stays, since it decides whether one replica's vote can be counted on.
The transport's pings stay too, but only to decide when to dial again.

We had hoped that there would be less to learn afterwards, and there is not. The node and the shards lost some, but routing, congestion and the rule for load brought their own.

| | `26e6541` | Now |
| --- | ---: | ---: |
| Named durations in `node` | 41 | 27 |
| In `shard` and `lease` | 21 | 23 |
| In `peers` | | 13 |
| In the transport | 16 | 18 |
| In all | 78 | 81 |
| Terms in bold in the glossary | 129 | 133 |

## On separate machines
We measured these at the peak, with three 4-core machines a region, witnesses of 2 cores and packets of 1,500 bytes. The commit is `9d4ee4b`. Each run passed its audit, in South alone where North had died.

| Two minutes of | p99.9 | Then | The slowest bet after that |
| --- | ---: | --- | ---: |
| A cut between the regions | 209 ms | North dies | 1.1 s |
| 25 Mbit/s between them | **1,503 ms** | North dies | 1.2 s |
| 1% loss | 160 ms | North dies | 0.6 s |
| 1% loss | 287 ms | The witness dies | 0.7 s, and p99.9 is 344 ms |

With three witness nodes, a follower whose disk did 100 operations a second left p99 at 116 ms, and a dead one at 106 ms. After North died too, they were 83 and 84 ms.
Those were two sets of machines, and the first had been the slower in health, at 105 against 68 ms.

At `69dd706`, on other machines, a cut gave 152 ms and 1% loss 151 ms, and 163 ms once the witness was gone too.

Twenty minutes of the peak at `84bb5c5`, 72 million bets, changed no owner. p99.9 was 155 ms, and the slowest bet took 1.2 s. A plain probe between north-1 and south-1 saw many round trips of
250 ms, and one of 1.3 s. The audit of that run filled the load machine's 32 GiB and did not finish, so its answers are unchecked.

### The thin link
The simulator has no TCP and no SDK, so it had shown none of this. We changed one thing at a time, and ran each on two or three sets of machines at once.

| Change | Why | p99.9, ms |
| --- | --- | --- |
| A link that fails soon after its trial gets a much longer one | Half of the paths fit through 25 Mbit/s, so each passed its trial alone, and together they failed | 306, 2,968 (40 s, audit not read) |
| A relay whose links are well may be late for 600 ms | A cold connection to the witness was late for a moment, and was left for the thin link | 1,346, 4,284, 5,578 (not audited) |
| Congestion is forgotten when the path leaves its links | It shed bets for 2 s more, on a path with room | 497, 2,385, 5,281 |
| The SDK's window learns from bets that a hedge has won | It had shut at the onset. Then every answer came through the other region, so it stayed shut until the direct link returned | 317, 201, 3,827; and 1,122 on new machines |
| A congested way round that shares the link is left, even if it is not late | The throttle kept such a path prompt, so it stayed for 12 s beside a witness with room | 194, 193 |
| The same, but only after 300 ms (`69dd706`) | Leaving at once cost a third move in two cells of the matrix | **191, 215** |

The first three made the minutes after the onset quiet, and the onset worse: a longer trial kept the window shut for longer. We took that for a fault of routing twice,
before we saw that no node had logged a slow bet.
In the last two runs the slowest bet took 0.9 s, and 0.5 s once North had died. A cut gave 189 ms at `84bb5c5`.

## Left
- A thin link is first gone round by way of a neighbour, which shares it. That costs about 400 ms.
- Over a path that is about as long as the wait for a stand-in, stand-in begins and ends many times a second, and each is logged.
- The feed between nodes takes direct links only.
- A cut takes about 300 ms to find, which is longer than a lease. If the owner's majority depended on that link, the shard moves once.
- The relay's word says who sent a frame. Nodes trusted each other wholly before, too.

## What should make us decide again
Sites with more than a few dozen nodes, since each heartbeat lists every peer. Or a need for two nodes between.
