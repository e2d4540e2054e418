# An entry that has rotted in every copy can stop its shard

**A limit.** If every copy of one old entry rots, and no store or backup has it, its records are gone, and no replica can replay past it.

## How it showed

It takes bad disks in both regions at once, at the same entry. Bets go on at first. A node that then loses its disk [copies the history with its hole](no-rebuild-past-a-lost-entry.md), if some index covers the entry. [Some such rebuilds still fail](some-rebuilds-stop-at-a-lost-entry.md), which is a bug.
Before the floor, each restart of another node could stop the shard until an operator ran `recover`.

A salvage meets it with one bad disk, if that has the only log that is left. It names the entries that the nodes have found before it asks.
If the operator goes on, the other shards start, and that one may stay stopped, if no empty node can catch up. To refuse outright would hold the sound shards too, and to end the log before the entry could give up years of bets.
The shard counts as verified only up to the entry. `status` warns of this before the salvage, and afterwards advises a restore, since another salvage would end the same way.

If the rotten entry is the last of that log, the node gives it up as it restarts, and falls below the plan. The second salvage that `status` then advises brings the shard back.

A replica also waits at the entry if it must replay it: because it lost that part of its index,
or because the entry was after its last checkpoint and it stopped before it had found the rot. So does one that lags from before the entry. If a peer serves, erase such a node.

## Cause

A log has no gaps, and a ledger is the sum of all its entries. Nothing can stand for an entry whose records nobody knows.

## Fix

In part. A node whose hole has lasted 5 to 10 s reads it from either store, and `homeward mend` supplies it from a backup. Both go through `generation.Mend`.

A peer's copy is taken if it fits whichever neighbours can be read. That is too little for a backup, which may be of a fork that was given up, with the same indexes and epochs. So the copy is read twice.
The first reading follows its chain through the hole, and the node takes entries only if its own next entry follows from that end. To hold the hole in memory would save a reading, but a hole can be many volumes long.
`Entry.Follows` alone was not enough either: an entry from before the chain follows anything, and a backup of those releases is chained afresh, under new indexes, when it is read.
Entries from before the chain are told from another cluster's only by the backup's lineage.

For an entry that nothing has and no index covers, no rule is safe. It may have closed any market of its shard, or held any key, so no later bet can be judged. To skip the entry would forget its keys, so that their retries were charged again, and would leave gaps in its markets' positions. Only an operator can accept that, so it needs a command, and a kind of entry that says what was given up.
That is not built. It would keep the bets since the entry, which today's cure, [restoring a backup](../../docs/backup.md), gives up.

Before the floor, we weighed two other ways to spare the operator that `recover`:

| Idea | Why not |
| --- | --- |
| Count the empty replica in an election by everyone, once an owner has vouched for its boot | With that rule added to `members.pml`, Spin finds [a second ledger](../a-second-ledger.md). The replica that cannot catch up is replaced, and runs on without hearing of it. It then elects an owner with one former voter that was down throughout, and one old disk. To replace it is just what an operator would do here |
| Send it the log with the hole left open, so that it can be vouched for | Not built. The entry may have changed the members, and a log has no way to hold a gap. The replica could never apply what follows, so it would be a voter that can hold the longest log and cannot own |

The hole no longer holds up [the healing of other entries](fetched-copy-unused.md), the rebuilding of other runs, or [a restart](a-restart-replays-a-hole.md).
While an owner has a hole, `set-aside/` is not reclaimed. That is on purpose: the only sound copy of the entry may be there.

## Test

`TestAShardOutlivesALostEntryThatNoIndexCovers` in `internal/server/host`, which is expected to fail. `TestARestartGoesOnWithoutAnEntryThatHasRottedEverywhere`, `TestAStoreMendsWhatHasRottedOnEveryDisk`, `TestABackupMendsWhatHasRottedOnEveryDisk` and `TestANodeTakesOnlyCopiesThatItsChainProves` pass.

## Cost

None.
