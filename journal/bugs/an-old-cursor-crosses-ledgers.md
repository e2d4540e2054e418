# A cursor from before protocol 10 goes on in a second ledger

**Open.** A reader that shows only its cursor then holds the start of one ledger and the rest of another, and says nothing.
For `homeward backup`, and an export into a file or PostgreSQL, [this is mended](an-old-export-crosses-ledgers.md) once protocol 10 is in force.

## How it showed

In a test of the feed. It takes a second ledger of the same epochs, which no covered fault can start, and a cursor that has not been used under protocol 10.
The cursor of a backup that an earlier release's `homeward backup` goes on with stays such a one.

## Cause

Only a cursor's [fingerprints](a-cursor-crosses-ledgers.md) tell such ledgers apart, and it takes its first from whichever replica answers.
A newer cursor passes too if the replica can give neither half: when the landmark is unknown, and the last records have rotted or lie 256 entries back.

## Fix

No node can mend it. An old cursor is the cluster's name, and an index and an epoch for each shard. Take two ledgers that began on the same disks and have the same epochs, and a reader of each at the same indexes.
Their requests are the same to the byte, and the cluster remembers nothing of its readers. So a node that goes on for its own ledger's reader goes on for the other too.
To refuse both would make every reader start again after an upgrade, though a cursor is good for ever.

Only the reader has what tells them apart, which is the records. A program of your own can compare its last ones with `ReadMarket`, as an export now does.
If there have been [two ledgers](../../docs/operating.md#two-ledgers), read the feed again from its beginning.

## Test

`TestAnOldCursorGoesOnInNoOtherLedger`, which is expected to fail.

## Cost

None.
