# A halt is one record in each shard's log

2027-01-08. This stands. It replaces [a list and ordinary suspensions](suspending-everything.md), and the marks that kept two such sweeps apart.

- **Decision:** `Halt(id)` and `Resume(id)` are records of a shard, and touch no market. A market's version is that of its last change, plus its shard's halts and resumes since.
- **The number:** at the peak, 200,000 markets are halted in 53 to 74 ms, and in 0.26 to 0.33 s if a region has just died. The sweep took 2.2 s, and its command did not exit before 3.5 s.
- **Price:** a market's status no longer follows from its own records. Whoever replays a market needs its shard's halts too, from the feed.

## The problem
The sweep was not atomic, and left out markets that were created or reopened behind it. Worse, `reopen --all` meant "end whatever is suspended when I get there", so a
slow one could undo a later stop. Marks on two hidden markets, a limit of 3 s and a second sweep ordered the two commands. They took about 650 lines of the SDK, had a
series of bugs of their own, and left [one that could not be mended](bugs/a-reopen-without-marks.md). A resume that names its halt has no such race to order.

The earlier entry turned this design down, because the feed, the export, the audit and `marketVersion` rest on a market's own records. That cost is real, and is paid here.

## Options
Only those in bold were built.

**How a shard remembers a halt that has ended,** so that it does nothing if it arrives late:

| Option | |
| --- | --- |
| A set of ended ids, in the checkpoints | It grows for ever |
| The last thousand of those | A halt that came later still would find its resume's key used up, and could never be ended |
| The resume looks up two keys | Every path from the queue to the disk handles one |
| **Each has a key, and whoever ends a halt first aborts its key, as a resolve does a bet's** | The index remembers both for ever, with no new mechanism. A resume takes two commits: 80 to 102 ms |

An owner decides a resume only while its halt is in force. A rejection would use up the key.

**How versions rise without a write to each market:**

| Option | |
| --- | --- |
| Go through the live markets as the halt is applied | Every market would be in the next checkpoint, and a draft would need a copy of each |
| A market's changes plus all of its shard's halts | Nothing more to store, but a new market would not start at version 1 |
| **A market keeps its shard's count as of its last change** | 8 bytes a market in memory. On disk, none until the first halt |

One race came of that. A query reads a market from the disk while the ledger goes on, so it can get a market that is newer than the halts that it saw, and work out a version that never was.
It needs a market that is created, after a rejected bet, and checkpointed, all during one read. The query is then made again (`ErrOvertaken`).

**Where a record's kind is stored.** Later kinds need keys that are apart from those of bets, so the tag is part of the key. It stands where the account's length would, and is more than
any length. Bets and changes have none, since their keys are hashed in indexes on disk. So a bet takes not a byte more, and `Key.Kind` is the one place that tells those two by the account.

**A halt has no position.** A salvage must write the same entry on replicas that have not loaded their ledgers, so `Opening` cannot know one. The halts' market counts its records in memory, and is never paged.

## The leap
A version used to leap at a market's next change, to a floor that came from the epoch's era. An `Opening` now adds a random number, from 2^32 to 2^48, to every market of the shard at once,
and to those that it creates later. Old records say that they leapt, and replay as they did.

One case is given up. A market that had not changed between an earlier release's loss and the upgrade no longer leaps at its next change. To matter, a reopen would have to name a version of the lost history, and be delayed across the upgrade's stop. That was [mended later](bugs/an-upgrade-forgets-a-leap.md).

## One table for each operation
`service.decide` had a `switch` of eight cases, whose order hid that two of them spent allowances. `core/shard/policy.go` has a row for each operation. It asks first whether the key is in flight,
which hashes each key once more; that cost was not measured by itself. Three things changed: the registry's reads and its creation are now urgent; a bet that both a disputed clock
and a closed shard would refuse is told of the clock; and a repeat of a key that is in flight is never refused.

## Measured
`homeward drill suspend-all --duration 20s --fault-at 8s --outage 5s`, and `suspend-all-loss`, which kills the hot market's region just before it sends the halt. Both have 60,000 bets a second on
200,000 markets, with the nodes and the load on 16 cores of a machine whose other 16 were busy, so the figures are noisy. Each time includes a new client's connecting.

| | Runs, ms | Goal |
| --- | --- | --- |
| Halt | 74, 53, 56 | 150 |
| Halt as a region dies | 326, 325, 262 | 1,000 |
| Its end | 88, 86, 80; and 99, 102, 91 as the region returns | |

Those runs came before the hash chain. One more of each with it took 57 and 314 ms.

The floor is one round trip of 35 ms and a sync, for the slowest of 48 shards. In a loss it is the failover. The audit read the halts from the feed, and found no bet past one.

## Decide again if
A halt must cover less than everything, such as one sport. It would then need a prefix, and each bet a match against those in force.
