# An entry that has rotted in every copy ends by stopping its shard

**Open.** If every copy of one old entry rots, no node can catch up past it, and after a lost disk and a restart the whole shard stops.

## How it showed

It takes bad disks in both regions at once, at the same entry. Bets go on at first. A node that then loses its disk stays just before that entry, and so is never vouched for.
After one ordinary restart of the other region's node, the shard stops, with all its markets. A node that boots with that entry at the end of an index run also replays its log from there, and waits at the hole.
Meanwhile the nodes with the hole do not count as verified, so `set-aside/` is not reclaimed, and a repair of the index that needs a restart is put off.

## Cause

A log has no gaps, and a ledger is the sum of all its entries. Nothing can stand for an entry whose records nobody knows.

## Fix

None yet. To skip the entry would forget its keys, so that their retries were charged again, and would leave gaps in its markets' positions. Only an operator can accept that, so it needs a command, and a kind of entry that says what was given up.
A command that fills the hole from a backup would lose nothing, and should come first. Today the cure is to [restore a backup](../../docs/backup.md).

The hole [no longer holds up](fetched-copy-unused.md) the healing of other entries, or the rebuilding of other runs.

## Test

`TestAShardOutlivesAnEntryThatHasRottedEverywhere` in `internal/server/host`, which is expected to fail.

## Cost

None.
