# With older receipts and a missing file, a restore brought back what a salvage gave up

**Mended.** It took a `--give-up`, whose name hid that.

## How it showed
It was left when [the case of a rotten file](a-restore-revives-a-given-up-history.md) was mended.

## Cause
A manifest does not say where its generation began, and nor does a receipt from before protocol 13. With the first file goes the name that would show it. Where nothing set a limit, the planner took that for no limit.

## Fix
It now keeps of an earlier generation only what something shows to have survived: a receipt, the names of files, a backup of the kept generation, or the salvage's time.
That time is the earliest of the shards' newest records. So every shard kept a record that is at least as late, and its first such entry is before the cut, whatever the clocks did.
It says nothing if some shard kept no record, or after a restore. The refusal then names the shard from the last entry that is proven, which may be the first. An operator who has the salvage's plan can name the true cut.

## Test
`TestAMissingFileRevivesNothingBesideAnOlderReceipt`, `TestOnlyTheOperatorCanPlaceACutThatNothingDates` and `TestABackupOfTheKeptGenerationIsTrustedUpToItsGap`.
The first used to want entry 8 from a store with no times, which looked the same for a cut anywhere. Its entries now have records, and it tries every cut.

## Cost
Without the plan, the name that is offered may give up bets that the salvage had kept. The refusal says so. A restore decodes the entries from before a salvage once more in each reading.
