# `status` advised a `recover` that was refused, and a restore that gave up more than a salvage

**Mended.** The first kept shards stopped. The second lost the bets that only the remaining disks held.

## How it showed

An independent test of recovery saw a node that had lost its registry refuse the `recover` that `status` gave. The rest was found by reading.

## Cause

A node refused to do without one that it did not know, although it cannot tell that from one that it has forgotten. Only `recover` compared the disks with the stores.
With no ledger left in a region and no store in sight, the remedy was `restore`, and the salvage that also keeps the witness's entries was an afterthought in the text.

## Fix

A node takes any name, since the command has checked the names against every node's list. Before `status` advises a recovery, it makes that command's comparison with the stores, for up to 3 s, if its tokens allow that.
The console cannot, so there `recover` itself is the one to name the salvage. A restore is advised only if no disk in reach has an entry. Otherwise the advice is `salvage --from BACKUP`.
The simulator then found a `remedy` that emptied the last disk of a generation, to go on from another. That step is now only `if_lost`.

## Test

`TestANodeAgreesToDoWithoutOneThatItHasNeverHeardOf`, `TestNoRecoveryIsAdvisedThatTheStoresRuleOut`, `TestARecoveryIsRefusedOnDisksThatAreOlderThanAStore` and `TestNoRestoreIsAdvisedWhileTheWitnessHasEntries`.
The simulator's *status advises no step that gives up a bet which another would keep*.

## Cost

A program that calls `Recover` itself is not told of a misspelt name. Such a permission changes nothing.
