# A second restore of one backup took the first one's file

**Mended.** If `books resend` was run without `--loss`, a withdrawal from between the two restores could be made again.

## How it showed
An independent test of restores put one loss right, withdrew a balance, and restored the same backup again. The first command line ended the new hold, and the balance was withdrawn a second time.

## Cause
`--loss` could be left out while a generation had one loss among its ancestors. A backup knows nothing of what was restored from it, so the second cluster is just like the first, but for its id and its time.

## Fix
Every restore must be named, in the command and in the API. The refusal gives the flag. These would have spared a first restore, and none was built:

| Option | Why not |
| --- | --- |
| Have `restore` leave a mark in the backup | That may be read-only, or one of several copies |
| Have the command remember the files that it has sent | The second cluster is often run from another machine |
| Refuse a file that is older than the loss | A true file may be made before the restore, a job may write an old one again, and `--nothing` has none |

## Test
`TestACommandLineFitsOnlyOneRestoreOfABackup`, and `TestNoCommandLineEndsTheHoldsOfTwoRestoresOfOneBackup` on real processes.

## Cost
After a restore, a command line that follows the pages of `88e2db18` is refused, and that release's own command cannot end the hold. A first salvage still needs no name, [which leaves one way in](a-salvage-of-copies-takes-the-old-file.md).
