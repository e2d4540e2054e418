# A restore held no lock

**Mended.** Two restores that overlapped could leave a healthy cluster with no records, and exit 0. One restore could delete the disks of running nodes.

## How it showed

A restore was run again while the first still ran, as after a lost terminal. The first installed the second's unfinished disks, and reported every record.
Nodes that were started during a restore went on acknowledging bets into deleted files.

## Cause

The restore locked each blank disk only while it checked it. Later, with no lock, it deleted any staged disk, deleted the blank one, and installed whatever had the staged name.

## Fix

It keeps the lock that its check took until it ends (`claim`, in `internal/ops/backup/disks.go`). A blank disk is renamed before it is deleted, so it is never
in place without its lock. A node that starts in the moment when there is no disk makes an empty one, and the restore then fails, and says so.

## Test

`TestARestoreKeepsASecondOneOut`, `TestARestoreKeepsNodesOut`.

## Cost

None.
