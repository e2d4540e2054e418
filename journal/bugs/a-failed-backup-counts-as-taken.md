# A backup that could not be saved counts as taken

**Mended.** `HomewardBackupOld` stayed quiet for as long as such runs went on.

## How it showed

An independent test of monitoring gave `homeward backup` too little room. The command failed, and `status` said that the last backup began 0 s ago.

## Cause

A node notes a backup once it has sent the last page, which is before the command has saved it.

## Fix

`ReadLog` counts nothing. Once the backup is saved, the command calls `NoteBackup` at every node that answers. If none hears, it warns, and the alert may fire in vain.

## Test

`TestALogThatWasReadButNotSavedIsNoBackup` and `TestASavedBackupCountsFromWhenItBegan`.

## Cost

A survey and one call to each node, for each backup. Backups by an older command, or by a program that only calls `ReadLog`, are no longer counted.
