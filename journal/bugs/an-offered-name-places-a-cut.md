# A name that `restore` had offered brought back bets that a salvage gave up

**Mended.** It came with [an earlier fix](nothing-shows-where-a-salvage-cut.md), and was never released.

## How it showed
An independent test of restores took a late file from a salvaged store, and `restore` offered `--give-up north/0:36-`. In the run with that name, the server refused the salvaged generation's first piece.
The command exited 0, and all 20 aborted keys that were tried were accepted again.

## Cause
One name meant two things: give up the entries from here on, and the salvage kept those before. An operator who copies it from a refusal means only the first.

## Fix
The second has a name of its own, `north/0:cut-after-35`, whose number no refusal supplies. Dropping the operator's word altogether would have lost the bets that only a salvage's plan proves.

## Test
`TestANameOfferedForALaterGapPlacesNoCut`. `TestOnlyTheOperatorCanPlaceACutThatNothingDates` uses the new name.

## Cost
One more form of name.
