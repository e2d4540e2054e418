# A salvage that was interrupted after "has begun" was refused when run again

**Mended.** Every shard stayed stopped until `recover`. `found` and `restore` were refused in the same way, though their work was done.

## How it showed
An independent test pressed Ctrl-C at that line. Earlier, 2 of 43 restores that were killed late had been refused as used.

## Cause
The held token is the only sign of an unfinished run. It was deleted as it went into `cluster.json`, before the first elections were permitted, or the halt printed.

## Fix
It is deleted as each command's last step. A run that is interrupted while a node is stopping now frees that node too.

## Test
`TestASalvageKeepsWhatOnlyABackupHoldsAndIsFinishedByASecondRun` and `TestANodeIsFreedThoughItsAnswerToStopWasLost`.

## Cost
`status` goes on asking for the command until some run has ended.
