# An empty replica turned old after `status` had shown every copy

**Mended.** Three former voters elected an owner and started a second ledger, with no operator, although the disks had gone bad one site at a time. No release had this.

## How it showed

In the simulator. North-1 was replaced while it was down, and south-2, which had voted beside it, was drained. South-2 came back on a copy of its disk from before it joined, out of its peers' reach.
`status` showed every copy, so the witness's disk went back next. North-1 was started by mistake, told south-2 of its rollback, and won an election by everyone.

## Cause

An empty or retired replica [counts as only old](old-disk-from-before-a-move.md) once a peer proves a rollback. That is safe while the disk is its site's one fault, and `members.pml` counts it so until it retires.
But `status` still took such a replica for harmless from the moment that it booted.

## Fix

A replica that has not been vouched for may be old until its node has been in touch with the shard's owner. The members have then told it of any rollback that they can prove, and it retires.

That was not enough: the node must also [have saved the owner's registry](every-copy-before-a-save.md), which covers a rollback that no member can prove as well.

## Test

`TestAnEmptyReplicaMayBeOldUntilItsNodeHasMetTheOwner`.

## Cost

While a member that has restarted is out of touch with a shard's owner, `status` does not show every copy of that shard, even if the member keeps none.
