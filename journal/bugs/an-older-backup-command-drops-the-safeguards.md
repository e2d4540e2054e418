# A folder that an older `backup` began lacks the safeguards

**Open.** If `88e2db18` backs up a ledger that a newer build founded or restored, a restore can go by the new files' `cooling_off` and `plain_accounts`. `restore` says so, and prints them.

## How it showed

An independent test of restores founded a cluster with a week's cooling-off, and let `88e2db18` add one run to its backup. After a restore, a rise waited a day.

## Cause

A ledger's [first safeguards](safeguards-are-only-in-a-file.md) are in its generation's summary, and only a change is in its log. The older program does not know that field, and writes the manifest without it.

## Fix

Half is built. A manifest that has safeguards is in format 7, so the older program refuses to add to the folder. It can still begin a folder, or go on with one that only it has written. An upgraded ledger has its values in the log, and so does any that has changed them.

| Idea | What stands in its way |
| --- | --- |
| Record the values in the registry's market just after each founding | This is the whole fix, and is untried. Every new cluster would write by itself in its first second, so the tests of recoveries, which count entries, must all be run against it |
| Put them in the note of the first deposit | With `plain_accounts = "always"` there is no such note |
| Send a lineage that the older program cannot decode | Its error would name no cause, and a scheduled backup would stop altogether |

## Test

`TestNoOlderProgramCanAddToAFolderThatHasSafeguards`, and `TestAFolderThatAnOlderCommandBeganKeepsTheSafeguards`, which is expected to fail.

## Cost

`88e2db18` cannot read a folder in format 7. Upgrade backup hosts before you found, restore or salvage a ledger.
