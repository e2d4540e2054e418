# A restore left out bets that its stores held, and exited 0

**Mended.** It printed an earlier "verified through" time, and nothing else.

## How it showed
Independent tests of restores lost 20 to 40 accepted bets in each of these ways:

- The first URL was of a region that a salvage had given up, so the older generation was taken.
- One receipt of the second store was damaged, so all of that store was ignored.
- The newer store lacked an early piece whose entries the other had, in pieces that ended elsewhere.
- One bit of the last piece was bad, so the shard fell back to the other store's old receipt.
- One bit of a receipt was bad, so the shard ended at the receipt of a node that had died.
- The user could not read the present cluster's folder, so an earlier cluster was taken.

With one unreadable volume in each store, it refused both orders. A store that had lost all receipts of a new generation passed for the older one.

## Cause
A log could end only at a receipt, and files were joined only end to start. Whatever could not be read was treated as absent. The second store was a special case of its own.

## Fix
[One planner](../one-planner.md) joins any number of stores and backups by hash, and follows files beyond their receipts. Whatever it cannot keep stops the command until `--give-up` names it. A folder that cannot be listed is an error.

## Test
`TestAllThatTheSourcesCanSupplyIsKeptOrTheCommandIsRefused`, `TestOfTwoHistoriesTheOperatorMustNameOne`, `TestAGenerationThatHasLostItsReceiptsIsStillKept` and `TestAFolderThatCannotBeListedMayHoldTheNewerCluster`.

## Cost
A few more listings for each shard. A script that restores from damaged stores now stops, and needs a person.
