# An index from another history was believed beside a hole, if no epoch told them apart

**Mended.** The node then had the other history's keys and totals for that entry. So it could misstate a market, or miss a key and decide it again.

## How it showed

In a test of the index. No fault of a disk does it alone. It takes a log from one history, an index from another that ends just after they part, and rot in the entries after that.
The run must also end before protocol 10 came into force, or come from [a second ledger of the same epochs](ledgers-of-the-same-epochs.md).

## Cause

A run that ends in a hole was held against the entries before it, and [against its epoch](an-index-that-differs-in-a-hole.md). An old run records none, and a second ledger has the same.

## Fix

A run now records the log's newest landmark too, which the log's saved state knows even of a hole. If both have one, they must be the same.

Otherwise the run is kept only if no epoch begins, on either side, after the newest record that both are seen to share. Histories part nowhere else.
The log knows its epochs. A run with no epoch must have a link to each of those entries, since an election's first has no records. In the restored part of a log an epoch may begin with records, so there it is dropped.
At first that held for all of a restored log, and a tester stopped a shard with one rotten byte long after the restore.

To drop every run that ends in a hole was tried before, and [stops a shard whose entry has rotted in every copy](a-restart-replays-a-hole.md).

## Test

`TestARunThatNoEpochBetraysIsDroppedIfItDiffersInAHole`, `TestMergedAndRebuiltRunsKeepTheirLandmark` and `TestARestartDoesNotNeedTheFirstRecordOfAnEpoch`.

## Cost

48 spare bits in the footer of format 5, which are used only under protocol 11.
A run with no landmark, such as one from before protocol 11, may now be dropped though it is sound. Its last entry must have rotted, and have no records or be the first with any in its epoch, or lie in the restored part of a log.
The node then replays from the run before, and waits for a peer's copy of that entry. If that has [rotted everywhere](rotted-in-every-copy.md), it waits until a backup is restored.
