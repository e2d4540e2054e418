# A market that `2920495c` opened again did not know its earlier bets

**Mended.** After the upgrade, a retry on such a market could be accepted again, or get the second of its key's two records. No release had this.

## How it showed

The old build's index had [hidden a closed market](a-long-row-spoils-the-index.md), and it then accepted a repeat of the creation. An independent test of upgrades found that one replica missed all the earlier bets, and that answers changed once the index was thinned.

## Cause

A replica applies a creation without reading its disk, and took one at position 1 for its market's first record. And a search tried the links that a thin index had kept before the older ones that it had dropped.

## Fix

Such a creation leaves its market in doubt, unless the index's filters rule out an earlier row. The doubt is saved with the market, and the first call ends it by a search. Thinning leaves a pointer to the earlier records, and searches try dropped links first.

This was at first left open, since a follower that makes no searches has no filters in memory, and would have doubted every market. A run's writer now puts them in the cache.

## Test

`TestAMarketThatIsOpenAgainKnowsItsEarlierKeys` and `TestAMarketThatWasOpenedAgainGivesItsFirstRecords`.

## Cost

A replica that doubts a market reads its disk at the first call about it. A retry on a market with dropped links may need a store, although its own link was kept.

Two effects of the old build's second records follow from the code, and have not been run. A retry gets the second record for as long as that is among the newest entries, which a replica keeps in memory.
And the export to PostgreSQL, whose key is a market and a position, [stopped at a position that repeats](an-export-cannot-carry-on.md).
