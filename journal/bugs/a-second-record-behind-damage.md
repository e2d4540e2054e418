# A damaged index gave a key's second record, and a bad one cost every shard's

**Mended.** No release had either.

## How it showed

By reading. A retry of a key that `2920495c` [had decided twice](a-long-row-spoils-the-index.md) got its second record while the page that linked the first was damaged.
And one shard's inconsistent index made its node erase those of all its shards.

## Cause

A search took a link from a sound run as its answer, whatever an older run might hide. The error for an inconsistent index did not say whose that was.

## Fix

A search ends at the first damage, and its call is undecided until the run is rebuilt. The error names its shard. Only that index is erased, and not if its log has a known hole.

## Test

`TestALaterLinkIsNoAnswerWhileAnEarlierRunIsDamaged` and `TestOnlyAnIndexThatIsAheadOfItsLogIsErased`.

## Cost

While a page is damaged, it also holds up retries of the same market's later bets whose keys would sort onto it.
