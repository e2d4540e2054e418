# A renewal let a founder that was added again start on its first disk

**Mended.** If the node's folder had been deleted beside `ca.key`, its next certificate no longer said that it was added.

**Since replaced.** `init` no longer makes disks: [`found`](../found-and-salvage.md) starts a ledger.

## How it showed

By reading, and then in a test of `certificate renew` and `certificate roll switch`. That mark is what makes such a node [refuse a copy of its first disk](node-add-hands-out-first-disk.md).

## Cause

A new certificate took the mark from the last one in the node's folder, which an operator may delete once it has been copied to its host.

## Fix

When `node add` uses a founder's name again, it also writes `NAME.added` beside `ca.key`, with the cluster's id in it. Either that or the last certificate gives the mark.
A copy of the folder from before the add has neither, and [must ask the node](an-old-folder-forgets-an-add.md), so renew from the folder that added the node.

## Test

`TestAFounderThatWasAddedAgainStaysMarkedWithoutItsFolder`, and `TestANewClusterInAnOldFolderHasNoAddedNodes`.

## Cost

One more file to keep, for each such node.
