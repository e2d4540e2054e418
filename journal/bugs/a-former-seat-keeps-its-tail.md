# A witness keeps the last entries of a shard that has left it

**Open.** Those that it never learned to be committed count against its budget for good. With the default budget, which is the disk, that is too little to notice.

## How it showed

In one of 56,012 fresh seeds (4036053, at `bd01ec97`), a witness's disk was put back to a time when it held 7 KB beyond its commit index. The shard had moved to another witness since, and the budget was 4 KB.

## Cause

A former member forgets only up to its own commit index, and no owner sends it a later one.

## Fix

None yet. The owner could confirm the hash at the end of that log. That would not free a deposed owner's entries, and to drop those changes what the replica says in an election, which needs Spin first.

## Test

`TestAFormerSeatAsksToForgetItsLastEntries`, which is expected to fail.

## Cost

At most one round trip's entries for each shard that has left. Raising `witness_budget`, or emptying the node, ends it.
