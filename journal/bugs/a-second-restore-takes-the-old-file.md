# A second restore of one backup takes the first one's file

**Open.** If `books resend` is run without `--loss`, a withdrawal from between the two restores can be made again.

## How it showed
An independent test of restores put one loss right, withdrew a balance, and restored the same backup again. The first command line ended the new hold, and the balance was withdrawn a second time.

## Cause
`--loss` may be left out while a generation has one loss among its ancestors. A backup knows nothing of what was restored from it, so the second cluster is just like the first, but for its id and its time.

## Fix
None yet. These were weighed, and none built.

| Option | Why not |
| --- | --- |
| Always require `--loss` | It is the whole cure, but breaks each command line that follows the pages of `88e2db18` |
| Have `restore` leave a mark in the backup | That may be read-only, or one of several copies |
| Refuse a file that is older than the loss | A true file may be made before the restore, a job may write an old one again, and `--nothing` has none |

## Test
`TestACommandLineFitsOnlyOneRestoreOfABackup` is expected to miss. It also requires that a run which gives `--loss` is protected.

## Cost
The manual says always to give `--loss`, and `restore` and `status` print it.
