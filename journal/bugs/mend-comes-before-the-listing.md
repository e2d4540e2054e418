# `mend` did nothing, and exited 0, just after volumes were lost

**Mended.** A later run worked.

## How it showed
An independent test ran it as soon as both stores had lost a volume.

## Cause
It asked the nodes for holes, and a node makes one only after it has listed its store.

## Fix
It first waits until every node with evicted volumes has listed them all, since the command began. Rot inside a stored file is still found only by a read or a scrub.

## Test
`TestABackupBringsBackARunOfVolumesThatBothStoresHaveLost`, which no longer waits for the nodes to notice.

## Cost
Up to 15 s, or a minute for each thousand volumes of a shard.
