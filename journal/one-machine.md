# The node as one machine

2027-01-04

- **Decision.** All that a node decides is one pure state machine (`core/node`). A host carries out its effects, and both the server and the
  simulator run that host. A call waits in one queue, under one admission rule, and no turn reads a disk.
- **The number.** Of 20 bugs planted in 0ee9350, 11 passed the tests, and six of those lay in the code around the replicas, which the simulator did not run.
- **Price.** Work that waits is written as callbacks, routing now happens on the node's own goroutine, and an old key costs two more hand-offs.

## The problem

The review of 0ee9350 found two things with one cause. The simulator ran the replica but not the node, so "report a write as synced when it is
queued" passed every test. And the loop that renewed leases also read the disk, so one page of records that lay far apart cost an unrelated
market its owner. Both figures are the review's.

## Before and after

Counted by hand from the code, for a bet that enters at its owner.

| | 0ee9350 | Now |
| --- | --- | --- |
| Goroutines of a node that decide something | 7, and one for each connection | 1, with workers that it waits for |
| Locks and atomics around those decisions | 22 | none |
| Queues before a decision | 4: the inbox's queue, the replica's backlog, the arrivals, the waiting calls. Forwarded bets had a fifth | 1, in which urgent calls go first |
| Admission rules | 3: the inbox's, the replica's window, the owner's bound on records in flight. Forwards were dropped by a fourth | 1: `limiter.admits` |
| Hand-offs between goroutines | 4: gateway to loop, loop to disk, disk to loop, loop to gateway | The same 4. An old key or a page adds 2 |
| Disk reads inside a turn | Old keys, pages, catch-up, replay, commits; and a wait for the index | none |
| Methods of `Node`, of `Shard` | 74, 164 | 36, 156 |
| Lines of the node, without tests | 3,291 | 2,855 pure, 537 in the host, and 621 in the driver |
| Lines of the shard, without tests | 3,810 | 5,070 |

The code grew. About 540 of those lines are for [slow things](slow-is-not-dead.md), and much of the rest is the comments and boundaries of parts that now have tests of
their own. `Shard` is still large: its state has moved into parts, but the methods that join them have not.

The inbox is still there, but as a hand-off: each turn takes all of it, and it refuses nothing. Calls that need the disk step aside into `lookups`,
which has bounds of its own, because a flood of old keys must not fill the room that new bets need.

## Choices on the way

**Two halves to a turn.** One `Step` from events to effects would have been neater. But renewals must leave before the turn's bets are served, or a
busy node loses its leases ([overload](overload.md)). So `Step` takes in the events, the host sends the control frames, and `Serve` does the rest.

**Time limits, not counts.** We first meant to bound a turn by counts of calls, which needs no clock. But a count takes five times as long on starved cores, which is
just when the bound matters. The node is lent a stopwatch with its workers instead, and the simulator's is seeded.

**Jobs run in the host's lanes.** If the node started each read only when another had finished, every read would wait for a turn, and a busy node turns only every 2 to 7 ms. So the node
bounds how many are open, and the host runs them a few at a time, in a lane for each kind.

**No read that might not block.** `preadv2` with `RWF_NOWAIT` would let a turn read what is already cached, and save two hand-offs on most old keys. It is a second path to the same
answer, and some file systems refuse it, so we did not build it.

**Raft cannot wait for a read.** It asks for entries in two cases. To send, it is told that they are gone, and is nudged when they have been read. To commit, it needs only the entries that are not
batches, so the log keeps those in memory until they commit, and gives the rest without their data. `raft_test.go` pins both, with the other tricks.

**Callbacks for the registry.** A change to the registry is three requests and a wait, which read well as blocking code. Coroutines (`iter.Pull`) would have kept that shape, but are
goroutines underneath, and would leak from a simulated node that crashes. It is now a chain of methods, in `amend.go`.

**The feed stays outside.** It only reads, by the published status, and has its own frames. Its one subtle step was to wait for a status newer than an owner's confirmation. The owner read now
returns the horizon itself, so that step, and the planted bug in it, are gone.

**Holding callers back.** `Submit` used to sleep while the loop was late. It now waits for the next turn if 8,192 calls are waiting for that turn, which needs no clock.

## Speed

The rewrite is not free. Median latency and bystanders are as they were, and redundancy returns sooner. But [at the last timing](#the-last-timing) the nodes use 7 to 15% more CPU, and p99.9 is
4 to 7 ms longer. Recovery from a region's loss was 50 ms longer, and is now within the spread of the runs.

Each benchmark ran 0ee9350 and a newer commit alternately, three times, on an otherwise idle machine with 32 cores. Each commit ran its own drill, so the changes to the ledger,
the gateway and the SDK are in these figures too. Every run is shown. CPU is the nodes' seconds for a million bets, and memory is the largest node's.

    homeward drill peak --duration 20s
    homeward drill region-loss --duration 26s --fault-at 4s --outage 11s
    homeward drill peak --copies 1 --rate 500000 --hot-rate 25000 --duration 15s

| | 0ee9350 | Rewritten (`2c7b0fc`) | 0ee9350 again | With the first fixes |
| --- | --- | --- | --- | --- |
| The peak: p50, ms | 40.8, 40.3, 40.2 | 40.6, 40.3, 40.4 | 40.9, 40.0, 40.1 | 40.3, 40.3, 40.1 |
| p99.9, ms | 59.5, 46.5, 47.0 | 50.7, 51.8, 82.1 | 53.8, 46.4, 106.9 | 50.8, 50.1, 50.0 |
| CPU | 139, 136, 135 | 144, 141, 143 | 142, 133, 135 | 140, 141, 138 |
| Memory, MB | 277, 267, 275 | 274, 271, 280 | 274, 268, 272 | 284, 287, 291 |
| A region's loss: recovery, ms | 626, 631, 661 | 712, 744, 682 | 620, 622, 667 | 672, 711, 671 |
| Bystanders' p99, ms | 178, 179, 179 | 178, 186, 177 | 178, 178, 176 | 177, 178, 178 |
| Redundant again, s | 1.9, 1.9, 1.9 | 1.2, 1.2, 1.2 | 1.9, 1.8, 1.9 | 1.2, 1.2, 1.2 |
| Handovers | 48, 48, 48 | 55, 48, 48 | 48, 48, 48 | 48, 48, 48 |
| CPU | 106, 106, 105 | 112, 114, 113 | 106, 103, 105 | 109, 108, 109 |
| Memory, MB | 340, 339, 340 | 363, 358, 345 | 339, 342, 349 | 368, 358, 369 |
| 500,000 a second: p50, ms | 55.9, 55.9, 55.6 | 58.7, 57.8, 58.3 | 55.5, 55.4, 54.8 | 56.9, 56.5, 56.9 |
| p99.9, ms | 75.3, 74.3, 73.0 | 90.5, 84.0, 84.5 | 77.9, 72.1, 70.5 | 80.1, 83.6, 83.1 |
| CPU | 10.5, 10.4, 10.2 | 11.2, 10.4, 11.0 | 9.9, 10.1, 9.5 | 10.7, 10.4, 10.8 |
| Memory, MB | 299, 293, 294 | 318, 316, 308 | 301, 290, 303 | 312, 317, 316 |

**The first fixes** were timed only together. The pacer had begun to count a forwarded bet at its owner as well, so nodes batched at half of the intended load. The log looked into
each entry that it evicted. A market's filter layers moved into its book. And a turn was shared between cores from 2 ms of work, not 4.

**Batching less** closed most of what was left at 500,000 a second. These ran beside the last two columns above. We kept the last row, and have not timed it on few cores.

| | p50, ms | p99, ms | p99.9, ms | CPU |
| --- | --- | --- | --- | --- |
| 0ee9350 | 55.5, 55.4, 54.8 | 69.1, 66.9, 65.7 | 77.9, 72.1, 70.5 | 9.9, 10.1, 9.5 |
| With the first fixes | 56.9, 56.5, 56.9 | 71.0, 72.3, 72.1 | 80.1, 83.6, 83.1 | 10.7, 10.4, 10.8 |
| A stream lingers at most 3 ms, not 6 | 54.6, 54.3, 55.7 | 69.2, 69.2, 71.8 | 79.8, 80.7, 82.9 | 10.8, 10.6, 11.7 |
| Also a seal every 7 ms, not 8, and a worker for each 1 ms | 52.7, 53.5, 53.4 | 65.2, 67.9, 67.1 | 72.8, 76.4, 75.5 | 10.5, 11.3, 11.1 |

**Other loads** ran for 4 to 8 s, on a noisier host, before the change to batching. That build kept a filter's first bits in the book too, which showed no clear gain and was dropped.

| | 0ee9350 | Rewritten |
| --- | --- | --- |
| One market at 250,000 a second: p50, ms | 51.8, 50.2, 51.6 | 51.6, 51.6, 52.7 |
| p99.9, ms | 68.6, 68.7, 70.9 | 75.1, 95.1, 74.0 |
| `--reads 100000`: a read's p50, ms | 2.4, 2.2, 3.7 | 2.4, 2.4, 2.7 |
| A bet's p99.9, ms | 53.9, 48.4, 62.6 | 55.5, 50.0, 53.3 |
| `region-wipe --history 1000000`: redundant again, s | 3.4, 3.4, 3.3 | 2.2, 1.9, 1.8 |
| Recovery, ms | 722, 682, 679 | 705, 698, 720 |

**Where the rest goes,** from profiles on a busy machine. The collector marks for 1.5 to 4 times as long, probably because each market is now objects with pointers. A retry of an old key
costs a goroutine and often a turn. In the runs of `region-wipe`, a shard took 100 to 130 ms from standing to serving in both versions.

### The last timing

The same three drills, with leases that grow, detours and striped links. The first two columns are one benchmark, and the last two another, whose first run had a noisy host.

| | 0ee9350 | `4aaacdd` | 0ee9350 again | `32cea75` |
| --- | --- | --- | --- | --- |
| The peak: p50, ms | 40.4, 40.2, 40.1 | 40.6, 40.3, 40.3 | 41.9, 40.4, 40.3 | 40.8, 40.4, 40.5 |
| p99.9, ms | 50.0, 46.3, 45.6 | 54.4, 52.4, 73.3 | 58.7, 46.7, 46.7 | 51.3, 50.5, 139.0 |
| CPU | 138, 134, 135 | 143, 141, 142 | 137, 138, 137 | 148, 147, 147 |
| A region's loss: recovery, ms | 625, 638, 626 | 682, 695, 729 | 671, 682, 623 | 656, 694, 663 |
| Bystanders' p99, ms | 178, 178, 175 | 175, 176, 183 | 177, 177, 178 | 176, 176, 177 |
| p99.9 in the worse of the two seconds after the restart, ms | | | 104, 104, 103 | 143, 144, 143 |
| Redundant again, s | 1.9, 1.9, 1.9 | 1.2, 1.2, 1.2 | 1.9, 1.9, 1.9 | 1.2, 1.3, 1.1 |
| CPU | 105, 107, 103 | 113, 113, 112 | 108, 108, 107 | 120, 118, 120 |
| 500,000 a second: p50, ms | 55.6, 55.5, 55.3 | 54.4, 53.6, 52.8 | 56.8, 56.1, 55.8 | 54.8, 54.1, 54.3 |
| p99.9, ms | 77.3, 73.6, 72.7 | 81.6, 78.1, 76.4 | 92.0, 74.0, 72.9 | 79.9, 80.6, 81.5 |
| CPU | 10.3, 10.2, 10.0 | 12.1, 11.4, 10.8 | 11.3, 10.6, 10.5 | 12.5, 12.0, 12.2 |

No healthy run had a handover, a detour, a slow disk or an answer that rested on the witness. The 139 ms is one second in which all 48 shards began a stand-in. No answer used it,
so we suspect the disk that all seven nodes share, but did not confirm that. Replicas stood about 0.4 s after the kill in both versions, so the lease had not grown.

**The lost 50 ms came after the new owners were serving,** on the node that took the hot shard. Its backlog of some 14,000 bets used up the turn, and went ahead of the quiet shards' first bets
on the links and in the clients' streams. Now a backlog is decided in steps and sealed at once, a lone worker serves the costliest replica last, and light effects leave first.
The first and the last of those alone were not enough: 673 to 692 ms against 622 to 670, in shorter runs. The phase of the last renewal moves any run by up to 50 ms, so three runs cannot show that the whole gap is closed.

**The collector is our best guess for the peak's tail.** After a region's loss, a cycle marks for 16 to 37 ms, against 4 to 18. In a microbenchmark, 140,000 books took 42 ms to mark, and 12 ms without pointers.
Allocating books in slabs did not help. A pointer-free book that holds its filter's first layer would help only until a market's 48th key, so we did not build it: the filters need an arena of their own.
Spreading the SDK's unfinished calls over 32 locks showed no gain, and was dropped.

## A newcomer's trial

Someone new to the code followed a bet by [the architecture page](../docs/architecture.md), and then added a rejection reason and threw it away.

**The path.** Every file and function that the page named was there, and the 4 hand-offs above are right for the owner's own node. With the follower's copy,
a bet waits for 8 in a row, through either region. But the page left the other region's path in two bullets, did not show the queues to the disk's and the
peers' goroutines, and did not say that a bet goes to the nearest replica and not to the owner. It now does.

**The reason** needs six files changed by hand, a test, and two generated files. Two steps could be skipped with the tests of the ledger, the gateway and the audit
still passing: the schema, and the audit's copy of the rule. `TestTheAPINamesEveryReason` and `TestTheAuditHasARuleForEveryReason` now fail for those.
A rule that needs a new field in `Rules` was not tried.

**Names.** *Admit* now means only the entry of calls: a restarted replica is `Rejoining`, by a `Vouch`. *Lane* had four meanings, and keeps that of the host's jobs.
A candidate's `turnTime` is its `headStart`. `refuseBet` made a rejection and not a refusal, so it is `rejectBet`. *Outbox* and *stream* still mean one thing in the
gateway and another between nodes.
