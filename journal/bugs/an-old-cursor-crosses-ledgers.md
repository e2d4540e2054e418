# A cursor from before protocol 10 went on in a second ledger

**Mended.** A reader that showed only its cursor then held the start of one ledger and the rest of another, and said nothing.

## How it showed

In a test of the feed. It takes a second ledger of the same epochs, which no covered fault can start, and a cursor that has not been used under protocol 10.
The cursor of a backup that an earlier release's `homeward backup` goes on with stays such a one.

## Cause

Only a cursor's [fingerprints](a-cursor-crosses-ledgers.md) told such ledgers apart, and it took its first from whichever replica answered.
A newer cursor passed too if the replica could give neither half.

## Fix

[A cursor is a place on the hash chain](../cursors-on-the-chain.md). An old one names entries from before the chain, and is refused wherever that index holds a chained entry,
or the cluster does not come down from its own. Every ledger that can be started now is chained from where it parts, so none can pass for the first.

Two ledgers that both existed before the upgrade, with the same epochs, stay alike to a cursor of that time. No node can mend that: the two readers' requests are the same to the byte.
So [the upgrade](../../CHANGELOG.md#upgrading) has the readers of a ledger that was given up begin again. A backup has its records, and compares them all.

## Test

`TestTheCursorOfAnEarlierReleaseGoesOnOnlyInItsOwnLedger`, and `TestAFolderOfAnEarlierReleaseGoesOnOnlyInTheLedgerThatItHolds`.

## Cost

An export no longer compares its newest records with the ledger, and an old cursor's fingerprints are not read. Both served only for two ledgers from before the upgrade.
