# A backup of funded bets was refused by the cluster that was restored from it

**Mended.** The restore also said nothing of the entries beyond its closed cut.

## How it showed
An independent test of restores took backups under a funded load.

## Cause
The restore stopped at the cut, and the manifest's cursor stayed beyond it.

## Fix
The restore counts what it leaves out. A run whose cursor is refused by a cluster that was restored from this very backup records the cut in the manifest, and goes on from there. The parts keep the entries.

Restoring a lone backup whole, as a store is, was simpler. But it can leave debts and rebuilt records, which the closed cut promises not to.

## Test
`TestAFolderCarriesOnInTheClusterThatWasRestoredFromItsCut`.

## Cost
That run reads the whole folder. Such a folder is of format 6, which `2920495c` refuses.
