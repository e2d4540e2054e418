# With older receipts and a missing file, a restore brings back what a salvage gave up

**Open.** It takes a `--give-up`, whose name hides that.

## How it showed
It was left when [the case of a rotten file](a-restore-revives-a-given-up-history.md) was mended.

## Cause
A manifest does not say where its generation began, and nor does a receipt from before protocol 13. With the first file goes the name that would show it.

## Fix
None yet. Keeping only what is proven would give up the whole shard. The times in the generation's summary bound the cut, but are for all shards together.

## Test
`TestAMissingFileRevivesNothingBesideAnOlderReceipt`, which is expected to fail.

## Cost
Bets that were refunded may stand as accepted again.
