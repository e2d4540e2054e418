# A folder that an older `backup` began lacks `plain_accounts`

**Open.** If `88e2db18` backs up a ledger that a newer build founded with `plain_accounts = "always"` and the default cooling-off, a restore goes by the new files, and may reject plain bets. `restore` says so, and prints them. Any other `cooling_off` is kept, and `plain_accounts` with it.

## How it showed

An independent test of restores founded a cluster with a week's cooling-off, and let `88e2db18` add one run to its backup. After a restore, a rise waited a day.

## Cause

A ledger's [first safeguards](safeguards-are-only-in-a-file.md) are in its generation's summary, and only a change is in its log. The older program does not know that field, and writes the manifest without it.

## Fix

A manifest that has safeguards is in format 7, so the older program refuses to add to the folder. It can still begin a folder, or go on with one that only it has written.
So a generation whose cooling-off is not the default records both values in the registry's market, in its first second. An upgraded ledger has them there too, and so does any that has changed them.

| Idea | What stands in its way |
| --- | --- |
| Record them for `plain_accounts` alone too | This is the rest of the fix: one comparison in `owesSafeguards`. Nearly every test's cluster has that setting, and would write by itself just as its test began. Those of recoveries count entries, so the harness must first wait for that write |
| Put them in the note of the first deposit | With `plain_accounts = "always"` there is no such note |
| Send a lineage that the older program cannot decode | Its error would name no cause, and a scheduled backup would stop altogether |

## Test

`TestNoOlderProgramCanAddToAFolderThatHasSafeguards`, `TestEachGenerationLogsOnceACoolingOffThatARestoreWouldNotAssume` and `TestAFolderThatAnOlderCommandBeganKeepsTheSafeguards`. `TestAFolderThatAnOlderCommandBeganKeepsPlainAccountsAlone` is expected to fail.

## Cost

`88e2db18` cannot read a folder in format 7. Upgrade backup hosts before you found, restore or salvage a ledger.
