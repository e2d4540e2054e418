# A copied backup was called good before it was on the disk

**Mended.** `backup` and `backup --verify` vouched for a fresh copy, which a power cut in the next half minute then ruined.

## How it showed

A backup was copied with `cp`, added to and verified. After a real loss of power its first part had 0 bytes, on ext4 and on XFS.

## Cause

`cp`, `mv` and `rsync` do not sync. Both commands read the parts from the kernel's cache, and synced only what they wrote themselves.

## Fix

Both sync every part that the manifest names, the manifest, and the folder with its parents. A read-only medium has nothing to sync.

## Test

`TestABackupIntoACopiedFolderIsDurableOnceReported`, `TestAVerifiedCopyIsDurable`.

## Cost

One fsync for each part, in every run. A folder gains a part with each run that finds something new.
