# A renewal from an old copy of the folder forgets that a founder was added again

**Open.** It is mended if the node answers during the renewal. If not, its new certificate lets that node start on its first disk. Bets are lost only if all of a shard's founders are started so, which is an old disk in every site.

## How it showed

By reading, and then in a test. The folder that `init` made was copied, a founder's name was added again from the original, and the certificate was renewed from the copy.
That copy may also hold the first disks, so an operator who installs whole folders from it can [start an empty ledger](node-add-hands-out-first-disk.md).

## Cause

[The mark](a-renewal-forgets-an-add.md) is kept in the folder that added the node. The copy is, byte for byte, the folder of a cluster that has added nobody.

## Fix

`certificate renew` and `certificate roll switch` first look at the certificate that each founder shows, on its peer port and its client port. If the cluster's authority signed it for that node, and it has the mark, the folder records that.

A founder that a release before the mark added again has none to show, so its folder cannot learn it either.

If the node is silent, no fix is possible. Take two runs with the same folder, in which no node answers. In one the cluster has added nobody, and its certificates have expired or it has yet to start.
The renewal must succeed, and must not give the mark, or every founder would refuse its own disk. In the other the founder was added again, and the mark is needed. The command sees the same in both.
Nor can a node tell later: on a first disk and with such a certificate, it has what it has in the first run. The copy's first credentials do the same harm with no renewal.

Renew from the folder that added the node, and install only `credentials/`.

## Test

`TestAnOldCopyOfTheFolderLearnsTheMarkFromTheNodeItself` and `TestFoundersThatAreAddedAgainNeverStartOnTheirFirstDisks`. `TestARenewalFromAnOldCopyOfTheFolderKeepsTheMark`, in which no node answers, is expected to fail.

## Cost

Those two commands now dial the founders, and wait up to 2 s for any that is silent. A node may log one refused connection to its peer port.
