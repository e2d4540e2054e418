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

**Jobs run in the host's lanes.** If the node started each read only when another had finished, every read would wait for a turn, and a busy node turns only every 2 to 8 ms. So the node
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
