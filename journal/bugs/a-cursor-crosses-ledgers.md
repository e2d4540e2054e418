# A cursor went on in a second ledger of the same epochs

**Mended.** A feed reader, an export or a backup that was moved to a second ledger went on from its place there, and so held the start of one ledger and the rest of another.

## How it showed

By reading, and then with real nodes that were started twice from the disks that `init` made. It takes a second ledger to exist already, which is beyond the faults that are covered,
and to have entries of the same epoch at the cursor's index. A ledger that began with a recovery or a restore has other epochs, and the cursor was refused.

## Cause

A cursor named the cluster, and an index and epoch for each shard. Replicas tell [such ledgers](ledgers-of-the-same-epochs.md) apart by landmarks, which the feed did not carry.

## Fix

A cursor also holds a fingerprint for each shard: a hash of the last records that were read, and one of the newest landmark up to there. With every excerpt a replica gives its own fingerprint of
that place, and the cursor is refused if they differ. So a stream is safe too if its node turns from one ledger's replica to the other's.

The landmark alone would not do, since a replica remembers only 16, and ledgers may have parted before there were any. Nor would the cursor's own entry, which was tried first:
one without records may be the same in both ledgers. So a replica looks back for records, over at most 256 entries, and not past one that has rotted.

[An old cursor goes on](an-old-cursor-crosses-ledgers.md), and takes its fingerprints from the first replica that answers.
A replica that has yet to reach a cursor cannot judge it, so the reader waits until it has, and is refused then.

## Test

Fingerprints have since given way to [cursors on the chain](../cursors-on-the-chain.md), whose tests play the same stories. These were its own:
`TestACursorOfAnotherLedgerOfTheSameEpochsIsRefused`, `TestACursorGoesOnOnlyInTheLedgerThatItHasRead`, `TestRotBehindACursorDoesNotHoldItUp`, and on real processes `TestNoReaderGoesOnInASecondLedger`.
For the upgrade, `TestAnOldCursorGoesOnAndGainsItsFingerprints`, `TestAFetchWithoutFingerprintsIsAnsweredWithoutThem`, `TestACursorHasFingerprintsOnlyIfEveryNodeAndItsReaderCanParseThem`
and `TestABackupKeepsItsOldFormatUntilItsCursorHasFingerprints`.

## Cost

Under protocol 10: 8 bytes for each shard in a cursor, which every page carries, and in each excerpt between nodes. Each entry is hashed as it is fed.
An older `homeward backup` parses its cursors, so it gets fingerprints only by asking, with a new field of `ReadLogRequest`. It goes on working, without them.
A manifest whose cursor has fingerprints is of format 2, which an older release refuses by name.
