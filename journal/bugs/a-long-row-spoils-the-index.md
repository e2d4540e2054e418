# A closed market with many removed selections hid others, or crashed its shard

**Mended.** Accepted bets were not found and were decided again, after nothing but valid calls.

## How it showed

An independent test of replication closed markets that had lost 135 selections, of the 256 allowed. After a checkpoint and a restart, up to 56 of 60 other closed markets were gone. Their bets were `not_found`, and
a retry got a second record, at position 1. With about 170 selections, every full replica panicked at the next checkpoint, and at each start.

## Cause

A closed market is a row of the index, of up to 1.4 KB. An item's size had one byte, and the writer let it wrap. The rest of the row was then read as more items. The page's checksum was good, and nothing else about a page was checked.

## Fix

- Format 7 cuts a row into pieces, so it may have any length. The writer refuses an item or a footer that it cannot represent.
- Each page's layout and order are checked as it is read. A failure is damage, like a wrong checksum: the call is undecided, and the run is rebuilt.
- An index whose contents contradict themselves used to stop its node, with advice to erase it. The node now does that itself.
- [No run of format 6 is used](../runs-of-format-6.md).
- The second records stay in the log, and a replay stopped at them if it had the market in memory. `core/ledger/stray.go` has the rules by which it now gets past them.
  Searches go from the oldest link, so a key with two records is answered with the first.

## Test

`TestRowsOfEveryLengthSurviveAMerge`, `TestAClosedMarketWithManyRemovedSelectionsHidesNoOther`, `TestAMalformedPageWithAGoodChecksumIsDamage` and `TestALogWithStraysGivesTheOriginalRecords`.
`TestDisksWithSpoiledIndexesOpenWhole` opens real disks of `2920495c`. `TestRecordsAtTheirBoundsOutliveEveryChangeOfStorage` looks for other fields that are too narrow.

## Cost

A retry that goes to the disk tries the older runs first, and a closed market is loaded from every run that has a row of it. A page of a market that began again shows one of the two records at each repeated position. The feed has both.
