# A merge of the index filled the disk

**Mended.** A node's own merge could use up its reserve, and so restart it.

## How it showed

A merge was let in while it fitted. It waited in its queue while bets took the room down to the reserve, and then ran into ENOSPC.

## Cause

Room was checked only when a merge was queued. A rebuild of a damaged run had the same flaw.

## Fix

Before each chunk, a merge checks that the disk can still afford the rest. If not, it deletes what it wrote, and waits for room. A rebuild gives way likewise, before it would take the last quarter of the reserve.

## Test

`TestAMergeGivesWayWhenTheLogTakesItsRoom` and `TestARebuildGivesWayWhenItsRoomIsTaken` in `internal/storage/index`.

## Cost

One `statfs` for each 256 KiB merged. The work of a merge that gives way is lost.
