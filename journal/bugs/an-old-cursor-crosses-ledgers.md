# A cursor from before protocol 10 goes on in a second ledger

**Open.** A feed reader, an export or a backup then holds the start of one ledger and the rest of another, and says nothing.

## How it showed

In a test of the feed. It takes a second ledger of the same epochs, which no covered fault can start, and a cursor that has not been used under protocol 10.
The cursor of a `homeward backup` from an earlier release stays such a one.

## Cause

Only a cursor's [fingerprints](a-cursor-crosses-ledgers.md) tell such ledgers apart, and it takes its first from whichever replica answers.
A newer cursor passes too if the replica can give neither half: when the landmark is unknown, and the last records have rotted or lie 256 entries back.

## Fix

None is possible: an old cursor is the same text in both ledgers. To refuse them all would make every reader start again after an upgrade.
If there have been [two ledgers](../../docs/operating.md#two-ledgers), export again and back up into a new folder.

## Test

`TestAnOldCursorGoesOnInNoOtherLedger`, which is expected to fail.

## Cost

None.
