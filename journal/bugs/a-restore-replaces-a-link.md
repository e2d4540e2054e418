# A restore replaced a node's linked folder, and could never fill a mount point

**Mended.** The ledger went onto the wrong disk.

## How it showed
An independent test of restores made `data` a symbolic link. It also noted that a restore would replace the token of a cluster whose nodes ran elsewhere.

## Cause
The disk was built beside the folder, and renamed over it. Only the folders were checked for use.

## Fix
For a link or a mount point it is built inside, and its parts are moved up with the log last. A `cluster.json` that has had a generation's token is refused.

## Test
`TestARestoreFillsALinkedFolderInPlaceAndCanBeKilledAtEachStep`.

## Cost
None.
