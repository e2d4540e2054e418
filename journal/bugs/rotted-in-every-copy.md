# An entry that has rotted in every copy ends by stopping its shard

**Open.** If every copy of one old entry rots, no node can catch up past it, and after a lost disk and a restart the whole shard stops.

## How it showed

It takes bad disks in both regions at once, at the same entry. Bets go on at first. A node that then loses its disk stays just before that entry, and so is never vouched for.
After one ordinary restart of the other region's node, the shard stops, with all its markets. A replica also waits there if it must replay that entry: because it lost that part of its index,
or because the entry was after its last checkpoint and it stopped before it had found the rot.

## Cause

A log has no gaps, and a ledger is the sum of all its entries. Nothing can stand for an entry whose records nobody knows.

## Fix

None yet. To skip the entry would forget its keys, so that their retries were charged again, and would leave gaps in its markets' positions. Only an operator can accept that, so it needs a command, and a kind of entry that says what was given up.
A command that fills the hole from a backup would lose nothing, and should come first. Today the cure is to [restore a backup](../../docs/backup.md).

The hole no longer holds up [the healing of other entries](fetched-copy-unused.md), the rebuilding of other runs, or [a restart](a-restart-replays-a-hole.md).
While an owner has a hole, `set-aside/` is not reclaimed. That is on purpose: the only sound copy of the entry may be there.

## Test

`TestAShardOutlivesAnEntryThatHasRottedEverywhere` in `internal/server/host`, which is expected to fail.

## Cost

None.
