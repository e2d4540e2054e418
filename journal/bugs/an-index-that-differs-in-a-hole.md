# An index from another history was believed, if it differed only in a rotten entry

**Mended.** The node then had the other history's keys and totals for that entry. So it could misstate a market, or miss a key and decide it again.

## How it showed
In a test of the index. No fault of a disk does it alone: it takes a log from one side of a recovery, an index from the other that ends just after they part, and rot in every entry in which they differ.

## Cause
A run's fingerprint is of its last entry. If that has rotted, the run is [held against the entries before it](a-restart-replays-a-hole.md), and here those agree.

## Fix
The two histories differ in the entry's epoch, and a log knows its epochs apart from its entries. A run now records the epoch of its last entry, and is dropped if the log has another there.
The epoch comes from the ledger that applied the entry, so a run that is written beside a hole has it too.

A run from before protocol 10, or from a second ledger of the same epochs, was still believed, until [a later fix](an-index-without-a-telling-epoch.md).

## Test
`TestARunIsDroppedIfItDiffersFromTheLogOnlyInAHole` and `TestARunThatWasWrittenBesideItsHoleKnowsItsEpoch`. `TestRunsKeepTheirOldFormatUntilTheProtocolAllowsAnEpoch` and `TestRunsRecordTheirEpochOnlyOnceTheProtocolAllowsIt` guard the upgrade.

## Cost
Format 5 of a run, which is no larger. It is written only under protocol 10, so a node that is taken back to the release before keeps its index.
