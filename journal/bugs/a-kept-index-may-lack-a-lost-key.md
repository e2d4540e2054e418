# An index that is kept for a lost entry may lack that entry's keys

**Open.** A retry of such a key is decided again. It takes two faults at one entry: `2920495c` [spoiled the index](a-rebuild-joins-two-runs.md) there and nowhere that can be checked, and every copy of the entry was lost before the upgrade.

## How it showed
By reading. [The upgrade](../runs-of-format-6.md) keeps an old index only where no replay could replace it.

## Cause
The index is all that is left of the entry, so nothing can say what it should hold.

## Fix
In part. The check used to cover only the links of keys, in runs that were not thin, against entries on the disk. `ledger.Audit` now takes every record that the disk or a store gives,
and requires its link or its pointer, its market's row, and the links of a live market's total and of a release's remainder. An index that fails is dropped, and its replica waits for the entry.

A seam loses a range of hashes, whose keys lie all over the run's span. So the more of that can be read, the surer the check is. It passes over what the stores lack while it runs, so a store that is only partly filled weakens it. [It waits if they are away](an-old-index-is-kept-while-the-stores-are-away.md).

For the rest we see no fix. A sound index beside a lost entry of nine bets is the same on disk as a spoiled one beside an entry of ten, if the tenth was its market's only record and its row went too.
To be safe in the second case, a replica would have to leave every new key undecided in the first, which stops the shard for good.
Counting a market's links against its positions would catch some of the other cases. That is not built, since totals and remainders add links that no count predicts.

## Test
`TestAKeptIndexThatLacksAKeyOfTheLostEntryIsNotUsed`, which is expected to fail. `TestAnAuditFindsALostLinkRowOrPointer` and `TestASoundIndexPassesItsAudit` pass.

## Cost
A node that keeps an old index reads the history which that covers once more, and searches the index for each record.
