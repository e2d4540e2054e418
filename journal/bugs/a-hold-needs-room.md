# A node that met a second ledger started again if it could not write

**Mended.** On a full disk, or with no file descriptor to spare, it left no `homeward.hold`, and started again by itself after 2 s.

## How it showed

By reading, and then in a test of the host. A node that starts again has forgotten up to a second of its commit index, and [would let the other ledger replace those entries](the-right-copies-are-set-aside.md).

## Cause

The hold was a new file, which takes room, a descriptor and a sync. Its failure was joined to the reason for stopping, and a lack of room or of descriptors anywhere in that error meant "try again".

## Fix

If the file cannot be written, the node renames its lock file to `homeward.hold`. And it never starts again by itself once it has met a second ledger.

If the rename fails too, nothing can be recorded. The node says to copy its directory, and keeps trying. If it is ended first, [it may start again](the-guard-has-blind-spots.md).

Two other errors told an operator to erase a directory at once: that of a repair that failed, and that of a founder's disk under an added node. Both now say to keep it until every shard has every copy.

## Test

`TestASecondLedgerHoldsADiskOnWhichNothingCanBeWritten`.

## Cost

Such a hold is empty, and only the node's log says why it stopped.
