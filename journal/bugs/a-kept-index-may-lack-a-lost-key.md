# An index that was kept for a lost entry could lack that entry's keys

**Mended.** A retry of such a key was decided again. It took two faults at one entry: `2920495c` [spoiled the index](a-rebuild-joins-two-runs.md) there and nowhere that could be checked, and every copy of the entry was lost before the upgrade.

## How it showed
By reading. `f1015449` kept an old index where no replay could replace it, if the index agreed with every entry that could still be read.

## Cause
The index is all that is left of the entry, so nothing can say what it should hold. A sound index beside a lost entry of nine bets is the same on disk as a spoiled one beside an entry of ten.

## Fix
[No run of format 6 is taken into use](../runs-of-format-6.md). The runs lie unused, and the replica waits for the entry, as any replay would. The audit of old runs is gone, and so are the restart that took them into use and the guess at whether a store had lost a volume or was away.

An index that `f1015449` has already kept stays in use, by the folder `kept-for-entry-N` beside it, and each start logs a warning. Its replica has been serving, and would otherwise stop for good.
That index may still lack a key of entry N. [Mend](../../docs/recovery.md#damaged-disks) the entry, and the next start replaces it.

## Test
`TestAnOldIndexThatLacksAKeyOfTheLostEntryIsNotUsed`, `TestAnUpgradeGetsPastARottenEntry` and `TestRunsThatWereNotedStayUntilTheyCanBeMadeAgain`.

## Cost
An upgrade from `2920495c` stops a shard that has lost every copy of an entry, although its index may be sound. The files are left as they were. So an operator who prefers the risk can run `f1015449` on those disks, until protocol 14 is in force.
