# Some rebuilds stop at a lost entry, although an index covers it

**Open.** The shard is a copy short for good. If its last full replica then loses its disk, only a restore is left.

## How it showed
These cases were left when [rebuilds were made to copy a history with its hole](no-rebuild-past-a-lost-entry.md). Unlike [an entry that no index covers](rotted-in-every-copy.md), a donor here knows all that the entry did.

## Cause

| A rebuild fails if | Since |
| --- | --- |
| An epoch begins in the hole, or just after it | A file does not say the epoch of an entry that it lacks |
| The whole file is lost, or both its footers | Nothing shows where it lay on the hash chain |
| The hole has the entry to which the replica skipped | Likewise |
| The log has under 1,024 entries | The replica replays it, and copies no file |

## Fix
None has been tried. For the last row, a replica could copy files whenever its donor has a hole.

## Test
`TestAShortLogIsRebuiltPastALostEntry`, which is expected to fail, shows the last row. With 1,300 bets in place of 700 it passes.

## Cost
The region that was being rebuilt cannot take that shard over.
