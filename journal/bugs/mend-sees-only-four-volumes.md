# `mend` could not bring back five lost volumes

**Mended.** If both stores had lost five evicted volumes in a row, no backup could mend them. If they were apart, it mended four and exited 0.

## How it showed
An independent test of the operator's tools deleted a shard's oldest six volumes from both stores, as a lifecycle rule might. After `mend`, an export gave 2,594 of 8,007 records.

## Cause
A node made holes of only its first four lost volumes, and `mend` knows only of holes. A copy is checked against the entry after its hole, which was in the fifth.

## Fix
[Lost volumes now take turns](a-store-that-fails-counts-as-a-copy.md), so each becomes a hole in the end. If any is lost, `mend` waits until no new hole appears. It exits 0 only once the nodes find no volume lost.

## Test
`TestABackupBringsBackARunOfVolumesThatBothStoresHaveLost`.

## Cost
It waits 20 s, and 15 more for every four volumes that one shard has lost.
