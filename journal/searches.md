# Searches of the simulator

A record, and no decision. The searches up to `b235b9d` are in [the simulator's page](simulation.md#large-searches). A seed replays only on its
commit. All of these were measured on 2027-01-05, all but three on a machine that was busy with other work, while the core changed from one search to the next.
None was reported for a lost record, or a key that was decided twice.

| Commit | Seeds | From | Failed | What they were |
| --- | ---: | ---: | ---: | --- |
| `9cd6478`, without the operator's cap and the large queues | 6,000 | 1 | 4 | [Three dropped answers, and changes that competed](six-seeds.md#two-changes-that-had-made-seeds-pass) |
| The same with those mended, just before `c023233` | 6,000 | 1 | 1 | A |
| `98ee572` | 8,000 | 100,001 | 1 | B |
| `689c17a`, with every frame routed | 6,000 | 200,001 | 1 | C |
| `d750cbd` | 5,000 | 300,001 | 2 | C |
| `6b57d7d` | 2,500 | 400,001 | 0 | |
| `dc0de54` | 6,000 | 500,001 | 0 | |
| `d4fd7d7` | 8,000 | 600,001 | 1 | D |
| `9d4ee4b` | 7,000 | 700,001 | 0 | |
| `9d4ee4b`, on rented machines | Up to 100,000: four of its 40 parts stopped at their failure | 1 | 4 | B (3729), D (19040), G and H |
| `9da05db` | 6,000 | 800,001 | 0 | |
| `84bb5c5`, on rented machines | 97,583 | 1 | 3 | I |
| `69dd706`, on rented machines | About 99,900 | 1 | 5 | F (3128, 44372, 86648), and two that look like I (16738, 90261) |

E and F turned up in other runs.

| | Seed | What went wrong | Fix |
| --- | ---: | --- | --- |
| A | 3160 | A sync failed while the log rolled to a new segment. The idle node stopped only at its next write, 5 s later, which was its vote in a recovery | The node's regular look at its disk includes that failure |
| B | 105134 | A late frame brought a peer the proof that a disk had been rolled back. The peer kept that for the disk's next boot, by when it had caught up. It counted as old, beside an old disk in another site | The present boot is told |
| C | 201629 | A node was found slow for the second time, 0.7 s after its fault had ended, by averages that had yet to fall. Its doubled rest and the wait to settle came to ten seconds | No rest begins while the present sample is under half the average. The rest itself no longer doubles |
| D | 600132 | A witness led. One replica lacked entries that it had trimmed, and the other had restarted, so it could vouch for neither. It waited 6.4 s, as a leader does that nobody could replace | It steps down once it has heard every voter and too few can follow it. Our first fix did so only if everyone could elect, and missed 19040, which needed a second recovery |
| E | 1478 of `22c4247` | The referee's mistake. An owner decided with 70 ms of its lease left, and in the same turn a swap began and cut the lease short | In such a turn the lease from before it counts too. That also excuses a decision later in the turn, which is safe until the swap's second entry is sent |
| F | 3026 of `409223b` | More changes to the registry were waiting than it can make in ten seconds | [Not mended](six-seeds.md#two-changes-that-had-made-seeds-pass) |
| G | 89570 | A segment had rotted, and then the sync of its footer failed. The process restarted, the machine did not, and the repair trusted what it read from the kernel's cache. The node says that its disk is verified, but one entry would not be readable after a power cut. The other replicas have it | Both a cut-back and a healing write the footer again before they rely on it. A healing also goes to a new file, since its own failed sync hid the damage in the same way |
| H | 77350 | The referee's mistake. It took a replica to have rejoined by entry 684, on the word of a renewal from an older epoch, which the replica had rightly ignored. The replica then won a recovery, and answered after its own grant, entry 676 | Only a renewal of the replica's epoch or a later one vouches. That is stricter: a replica that did act on an older one is now accused |
| I | 5829, 75948 and 19066 of `84bb5c5` | A shard was not yet home ten seconds after the faults. In the first two, its node had relapsed, and the wait for it had doubled to 6 s or more. In the third, members were still changing | [Mended later](going-home.md). The doubling is what keeps a flapping node from moving shards, and the referee's ten seconds know nothing of it. Halving its ceiling mended none of the three |

B is only partly mended. If the proof of a rollback reaches no boot until after the disk has caught up and restarted again, it is still told, and counts as old until
it is next vouched for. That is seed 3729. It can cost an operator, but no record. The cure needs the disk to know the order of its boots. *It did neither:* it could stop a shard for good, and [the peer can order them](bugs/late-proof.md).

G's seed passes on `9d4ee4b` with the fix, and `storage/segment/resync_test.go` has three tests that fail without it. The footer was the only way to the segment's entries once
its frames were given up, so a power cut would have cost that disk its log from there on. One gap is left. A disk with no room for a copy still heals in place, and if that sync fails and the
process restarts before it tries again, the damage is hidden until the cache lets go of it. The scrub then finds it again. *It now [reads past the cache](bugs/rot-that-the-scrub-misses.md).*

## After `2920495c`
At `0c17680d`, 30,000 seeds from 9300000000 had no violation.

## Planted bugs
After `Shard` was split and routing rewritten, `make mutants` at `409223b` missed three of its 82 bugs, with 5,000 seeds for each. Two had slipped past their tests,
and the third met seed F first. A fourth was caught only at seed 1840, and by a stall that may not have been its own. All four now name a test that fails.

## 30,000 seeds at `bd4696af`
Of those from 66000000000, six failed, in three kinds. One cell of the matrix failed too. The search has not been repeated since the mends.

| Where | What happened | Whose fault | Fix |
| --- | --- | --- | --- |
| 66000004858, 66000013045 | A salvage emptied a replica that had copied stubs. The node dropped its index by selecting from an empty offer, which was weighed like a donor's and declined. So the node stopped at its start | The node's | `DropIndex` |
| 66000014659, 66000017140 | The plan's `InBoth` was 0, and the owner had an empty replica skip to a later entry that both regions had held, probably the witness's base | The referee's | It asks the parent generation's disks, and not only the plan |
| 66000014720, 66000016213 | A shard waited for an operator | The node's | [Each replica is judged by itself](bugs/a-voter-that-went-back-needs-an-operator.md) |
| `2+2+3/late@north:witness/one-way-cut@north:south` | While a vote waited for the disk, its winner replaced the voter's tail with entries of an earlier epoch. The winner credits no vote for a log that it does not hold | The referee's | It excuses an entry that was once synced, if a write in that epoch or a later one has since replaced it |

Any change of timing redraws a seed, so each is now a story that checks that it reached its case. `InBoth` was 0 because the entry had been evicted, and no store gave it.
