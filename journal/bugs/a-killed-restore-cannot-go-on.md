# A restore that is killed as it puts the disks in place cannot be run again

**Mended.** The second run used to refuse, since one folder "has been used". It now finishes the first.

## How it showed

A tester killed `restore` at five points in its last step, and then started the nodes. `status` called it an unfinished salvage, and that command printed the wrong name for the halt.
Doing as `status` said kept every bet each time, but twice by way of a needless salvage.

## Cause

The disks are renamed into place one by one, and the token is moved last. A run does not recognise its own plan on a disk.

## Fix

The token is saved only once every disk is built. So if a token waits beside `cluster.json`, and each node has that plan in its folder or beside it, a run puts the rest in place.
It first checks that its own source ends where that plan does.

## Test

`TestAKilledRestoreCanBeRunAgain`, before each disk and before the token.

## Cost

The time of a second restore. The backup is untouched.
