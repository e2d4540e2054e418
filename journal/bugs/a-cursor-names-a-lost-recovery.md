# A cursor that had passed a lost recovery was refused, although no record was given up

**Mended.** A feed reader, an export or a backup had to start again, though all that it had read was still in the ledger. No record was lost, repeated or wrong.
For an ordinary election [this was mended earlier](a-cursor-names-a-lost-election.md).

## How it showed

A tester of that fix found it. North died, a node in South restarted, and South went on with a `recover` that lost nothing. A reader caught up, and no bet was made.
South and the witness then lost their disks, and North went on with `recover --accept-loss`. All 24 records that the reader had were in the final ledger, and its cursor was refused.
It takes more than the faults that are covered.

## Cause

A cursor named the last entry that it had passed, and never fell back over a recovery.

## Fix

We first tried a cursor that names only its last records. A reader that had passed a recovery then went on at a replica which that recovery had given up, and took its records.
Both sides had one name and the same tokens, so only the operator knew which had been given up.

With generations that is safe, and [it is now the rule](../cursors-on-the-chain.md). Each side of a salvage has its own tokens, and a stream reads from one generation only.
A salvage also begins with a halt, which the feed shows. So a reader that has seen the new side has moved its cursor there, and the old side refuses it.

## Test

`TestACursorIsGoodWhereverItsHashesAreOnTheChain`, and on real processes `TestACursorGoesOnIfASalvageGaveUpNoneOfItsRecords`.

## Cost

A stream begins by reading again the elections since each shard's last record, up to 1 MiB in all.
