# A salvage may cut off an answered entry that a remaining disk holds

**A limit.** No rule can always choose rightly. The plan names the entries, and saves them in `cut-off/`.

## How it showed
By reading the rule of what a salvage keeps.

## Cause
Two disks have different entries at one index, neither knows its own to be committed, and every disk of the epoch that decided between them is lost. The salvage takes the later epoch.

## Fix
None exists. `model/check.sh tails NO_GOOD_DISKS` gives two histories with the same disks, in each of which the other tail was answered. Without that switch it shows that the choice is clear if one disk has all that was committed. A store or a backup with the entry settles it too.

## Test
`TestASalvageKeepsAnAnsweredEntryThatNoDiskKnowsToBeCommitted`, which is expected to fail.

## Cost
Those bets must be settled by hand, as those of the lost disks are.
