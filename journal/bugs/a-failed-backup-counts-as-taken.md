# A backup that could not be saved counts as taken

**Open.** `HomewardBackupOld` stays quiet for as long as such runs go on.

## How it showed

An independent test of monitoring gave `homeward backup` too little room. The command failed, and `status` said that the last backup began 0 s ago.

## Cause

A node notes a backup once it has sent the last page, which is before the command has saved it.

## Fix

None has been tried. The command must tell a node once its manifest is synced, and the API has no call for that.

## Test

`TestALogThatWasReadButNotSavedIsNoBackup`, which is expected to fail.

## Cost

The newest backup may be far older than `status` says.
