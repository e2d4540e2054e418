# Two added nodes that never ran stopped shards after a power cut

**Mended.** Nodes that were heard before they went down are still waited for.

## How it showed

An independent test of power cuts. North-2 and south-2 of a 1+1+1 cluster had been added, but not started. Every voter was killed and came back. The shards that placement wanted on both newcomers never elected an owner.

## Cause

An election by everyone waits for silent newcomers if they are enough to have been running the shard. That guards against every voter being put back to a snapshot from the middle of a move.

## Fix

A newcomer counts for that only if this node has ever heard it. The [saved marks](evidence-of-a-commit-is-forgotten.md) show that.

The wait cannot go altogether. In the script `old-voters-wait-for-the-new` the shard has moved to two newcomers, and the old voters' disks are just what they would be if both had died during their first copy. To elect there starts a second ledger. So the operator starts a newcomer, or names them in `homeward recover --without`.

## Test

The script `adds-that-never-ran`.

## Cost

If every voter is put back to a snapshot from between an add and the newcomers' first start, nothing notices. The same was already true of one from before the add.
