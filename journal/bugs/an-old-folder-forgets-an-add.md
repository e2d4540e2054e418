# A renewal from an old copy of the folder forgot that a founder was added again

**Mended.** The new certificate let that node start on its first disk. If all of a shard's founders were started so, they began an empty ledger.

## How it showed

By reading, and then in a test. The folder that `init` made was copied, a founder's name was added again from the original, and the certificate was renewed from the copy.
That copy may also hold the first disks, so an operator who installs whole folders from it can [start an empty ledger](node-add-hands-out-first-disk.md).

## Cause

[The mark](a-renewal-forgets-an-add.md) is kept in the folder that added the node. The copy is, byte for byte, the folder of a cluster that has added nobody.

## Fix

`init` makes no disks, so there is nothing for a mark to guard against. A ledger begins only with `homeward found`, on nodes that are all up and empty. A first disk from an earlier `init` counts as empty.

That retires the mark, the file `NAME.added`, and the earlier fix, in which a renewal dialled each founder to read its certificate. That could not help while the node was silent: the folder is the same, byte for byte, as that of a cluster which has added nobody.

## Test

`TestNoCopyOfTheFolderHoldsADisk` and `TestFoundersThatAreAddedAgainStartNoSecondLedger`.

## Cost

A new cluster needs one more command.
