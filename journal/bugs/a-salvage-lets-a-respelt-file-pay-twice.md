# After a salvage, a respelt copy of a file paid twice

**Mended.** It exited 0. `88e2db18` has this.

## How it showed
An independent test deposited eight files under the id `okt-1`, lost part of a shard, and ran each again as a Dutch spreadsheet saves it, with `okt-27`. Those whose batch lay in that shard paid again.

## Cause
Only the batch's records tied the copy to its original. They were in another shard than the deposits, and a salvage cuts each shard at its own point.

## Fix
[Neither spelling may be in a file](../names-in-files.md). [An id that was edited](a-loss-can-take-a-batchs-keys.md) still depends on those records. A run that lives through a loss now exits 1, since lines that it was told are paid may be gone.

## Test
`TestNoMixOfCopiesPaysALineTwiceAcrossASalvage`, `TestARunThatLivesThroughASalvageDoesNotSucceed` and `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved`.
