# A salvage gave up bets that a store, a backup or a rebuilding node held

**Mended.** `--yes` also passed the warning, where there was one.

## How it showed
Independent tests of salvages lost bets when the first node asked had no store in its configuration, when a receipt was missing, when both regions mounted their shares at one path,
and when a store took 120 ms a request. A store that was away for a moment was given up, no backup was read, and nor were the volumes that a rebuild had copied.

`status` advised a restore where one region was lost while the other rebuilt, or where both were empty. That lost 20 of 20 bets, which a salvage keeps.

## Cause
One node inspected a whole store within one step of 10 s, by rules of its own, and an empty answer was final. The survey's advice knew nothing of stores.

## Fix
Nodes now only list and fetch files, and the command runs [the planner](../one-planner.md). It asks every node, and takes a folder for a region's store only if its files say so. `--from` adds backups.
A store that no node can read stops the salvage until it is given up by name. A bucket whose server says that it does not exist is reported, and holds nothing.

A salvage now keeps all that a restore from the same copies would. So with stores `status` advises it, and without them it names `--from`.

## Test
`TestAllThatTheSourcesCanSupplyIsKeptOrTheCommandIsRefused`, `TestASalvageKeepsWhatOnlyAStoreHolds`, `TestASalvageKeepsWhatOnlyABackupHoldsAndIsFinishedByASecondRun`, `TestWhichNodesViewIsARegionsStore` and `TestWithStoresASalvageIsAdvisedThoughNeitherRegionHasALedger`.

## Cost
The command must be of the nodes' release. It reads one file at a time, so 48 shards from a store of 120 ms take about a minute, with every shard stopped.
