# A node misjudged its descriptors and its volumes

**Mended.** A node stopped, and tried again, where it should have given way or refused bets. No record was lost.

## How it showed
With a limit of 384 open files, a node's own passed a quarter of that, and 350 idle strangers took the rest. Another node had `shard-log` on a volume of its own with 2 MiB left, and said that it had 60 GB.

## Cause
Clients got three quarters of the limit, whatever the node itself had open. The cache of segments could take 512, and strangers on the peer port 1,024, under any limit.
Free space was asked of `data_dir` alone, and inodes were not counted.

## Fix
Twice a second a node counts its descriptors, and clients have only what is left under three quarters. The segments and the peer port have an eighth each at most. The last inodes count as bytes, so one reserve covers both.

A folder inside `data_dir` that is a mount point or a link is refused. Asking each volume for its space would have been five lines, but every repair renames files from the log's folder to `set-aside`,
and erases the index's folder whole. Those fail across volumes, so such a node would have worked until the day that it had to mend itself. Copying instead needs room and time that a repair does not have.

## Test
`TestIdleStrangersCannotUseUpTheDescriptors`, `TestADiskWithNoInodesLeftIsFull` and `TestAMountPointIsApartFromItsParent` (`test/e2e`), and `TestAFolderThatIsKeptElsewhereIsRefused` (`internal/storage/store`).

## Cost
An operator who had split a data directory must join it before an upgrade. Before Linux 6.2, counting descriptors reads a directory as long as their number.
The index still keeps every run open, so a limit that is too low for the ledger itself [stops the node](an-index-outgrows-the-descriptors.md), which says so.
