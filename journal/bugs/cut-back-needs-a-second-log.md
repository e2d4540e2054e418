# Two bad bits left a node out of disk

**Mended.** One bad bit in an old entry of a busy shard, and one in the last entry of a quiet one, filled a disk that had been 60% full, for good.

## How it showed

Both bits flipped while the node was down. Five minutes after it started, its disk was exhausted, and it had 4,365 of the busy shard's 6,005 entries.

## Cause

The quiet shard could not start without its entry, so the next boot cut back *every* replica with a bad one. The busy shard's log was fetched again. Its old copy stayed, in segments that other shards needed.

## Fix

A replica is cut back only for a bad entry after its saved commit index, and the healer gets the others. The first version left it those of a segment whose footer shared a block with a bad sector.
The healer cannot mend that, so the node restarted for ever. The simulator found it in 8 seeds of 760. The second [missed an uncommitted entry in such a block](an-entry-beside-a-bad-sector.md).

A replica also used to go back to empty if its segment's manifest was bad too, or if the entries that it would keep had since been replaced. It now keeps its state and its committed entries.
A segment that the healer cannot mend still cuts back each replica with a bad entry in it.

## Test

`TestACutBackNeedsNoRoomForASecondLog` and `TestACutBackKeepsWhatIsCommittedThoughAManifestIsBad` in `internal/server/host`.

## Cost

None. The node gives up less than it did.
