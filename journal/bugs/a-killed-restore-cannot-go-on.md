# A restore that is killed as it puts the disks in place cannot be run again

**Open.** The second run refuses, since one folder "has been used". Delete the new cluster's folder, and begin again with `init`.

## How it showed

A tester killed `restore` at five points in its last step, and then started the nodes. `status` called it an unfinished salvage, and that command printed the wrong name for the halt.
Doing as `status` said kept every bet each time, but twice by way of a needless salvage.

## Cause

The disks are renamed into place one by one, and the token is moved last. A run does not recognise its own plan on a disk.

## Fix

None yet. A run could finish the plan whose token waits beside `cluster.json`, as `salvage` does.

## Test

`TestAKilledRestoreCanBeRunAgain`, which is expected to fail.

## Cost

The time of a second restore. The backup is untouched.
