# A renewal from an old copy of the folder forgets that a founder was added again

**Open.** Its new certificate lets that node start on its first disk. Bets are lost only if all of a shard's founders are started so, which is an old disk in every site.

## How it showed

By reading, and then in a test. The folder that `init` made was copied, a founder's name was added again from the original, and the certificate was renewed from the copy.
That copy may also hold the first disks, so an operator who installs whole folders from it can [start an empty ledger](node-add-hands-out-first-disk.md).

## Cause

[The mark](a-renewal-forgets-an-add.md) is kept in the folder that added the node. The copy is, byte for byte, the folder of a cluster that has added nobody.

## Fix

None. A renewal asks no node, since it must work once every certificate has expired. And the copy has the first credentials too, which need no renewal to do the same harm.
Renew from the folder that added the node, and install only `credentials/`.

## Test

`TestARenewalFromAnOldCopyOfTheFolderKeepsTheMark`, which is expected to fail.

## Cost

None.
