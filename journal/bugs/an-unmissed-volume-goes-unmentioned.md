# `mend` and a salvage said nothing of a volume that no node had yet missed

**Mended.** `mend` exited 0, and a plan named nothing as gone.

## How it showed
It was left by [an earlier fix](a-stopped-shard-hides-a-lost-volume.md), and found by reading that.

## Cause
Both commands went by what the nodes had noticed in their own rounds. A node that had yet to finish one reported nothing, which passed for nothing lost. The plan also tried only each shard's first entry.

## Fix
A new step, `seek`, has each node list the stores there and then, and answer with the evicted entries that none shows. The plan names those that no node can get. For `mend` the node makes holes of them all.
If a node cannot list its region's store, and no other can get those entries, `mend` says that they were not checked, and exits 1.

That retires the wait for the nodes' listings, and the read of the first entry. A longer wait would have cost a salvage minutes, since a long folder is seldom listed whole.

## Test
The case "before a salvage and any round" of `TestABackupBringsBackARunOfVolumesThatBothStoresHaveLost`, `TestASalvageTellsOfEvictedEntriesThatNoNodeCanGet` and `TestAMendFailsIfNoStoreCanBeListed`.

## Cost
Up to 6 s for each store, while a salvage has the shards stopped. One that takes longer to list counts as not listed. A listing shows no rot: only the scrub and `verify` read every byte.
A node of `2920495c` cannot take the step, and `mend` says so.
