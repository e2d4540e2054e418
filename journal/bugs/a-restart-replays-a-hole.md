# A restart replayed an entry that had rotted everywhere

**Mended.** Once every copy of one entry had rotted, a node that merely restarted could wait at it for good, with all its shard's markets.

## How it showed

One old bet rotted in both regions. Each region's node was then restarted in turn, and the shard took no more bets.

## Cause

A restart replays the log from the last checkpoint, and the entry could lie after that. If it was the last entry of a run, the run could not be checked against the log, and was dropped with every later one.
And a node that still had the entry in memory asked only its peers' disks for it.

## Fix

A node that finds a hole fills it from memory if it can. It also makes a checkpoint at once, unless one covers the hole.
A run that ends in a hole is kept if that entry is committed, and the run links the newest record that can be read, and nothing to the sound entries after it (`storage/index/source.go`).
Without that last check, it passed an index from the other side of a recovery, where the log has only an election's entries.

A restart that mends the index of a full disk used to wait for as long as any node had a hole. Now it goes ahead once a hole has lasted 30 s, unless it would replay that hole.
It also waits for any other node that is catching up. Before, it asked only whether their logs were verified, which a new disk's is at once, so it could take away a vote that the shards needed.

[What remains](rotted-in-every-copy.md) takes an entry that some replica has yet to apply.

## Test

`TestARestartDoesNotNeedAnEntryThatHasRottedEverywhere`, `TestAnEntryThatHasRottedEverywhereIsHealedFromMemory`, `TestAHoleHoldsUpOnlyARepairThatWouldReplayIt` and `TestARepairWaitsForANodeThatIsCatchingUp`
in `internal/server/host`. `TestARunThatEndsInAHoleIsKeptOnlyBesideItsOwnLog` and `TestARunIsDroppedIfItHasRecordsWhereTheLogHasNone`. `TestEarlyCheckpointsChangeNoRecord` makes such checkpoints at random.

## Cost

A heartbeat can say that a log has lasting holes, in protocol 9. The check beside a hole is weaker than a fingerprint: it passed an index from another history, if that [differed from the log only in the hole](an-index-that-differs-in-a-hole.md), until runs recorded their epoch.
