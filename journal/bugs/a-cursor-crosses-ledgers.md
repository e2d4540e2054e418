# A cursor goes on in a second ledger of the same epochs

**Open.** A feed reader, an export or a backup that is moved to a second ledger may go on from its place there, and so hold the start of one ledger and the rest of another.

## How it showed

By reading, and then in a test of the feed. It takes a second ledger to exist already, which is beyond the faults that are covered, and to have entries of the same epoch at the cursor's index.
A ledger that began with a recovery or a restore has other epochs, and the cursor is refused.

## Cause

A cursor names the cluster, and an index and epoch for each shard. Replicas tell [such ledgers](ledgers-of-the-same-epochs.md) apart by landmarks, which the feed does not carry.

## Fix

None has been tried. A cursor would have to hold each shard's newest landmark, and a replica check it. That changes the cursors that exports and backups have saved, and what nodes ask each other.
If there have been [two ledgers](../../docs/operating.md#two-ledgers), export again and back up into a new folder.

## Test

`TestACursorOfAnotherLedgerOfTheSameEpochsIsRefused`, which is expected to fail.

## Cost

None.
