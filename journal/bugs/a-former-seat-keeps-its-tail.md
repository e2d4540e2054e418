# A witness keeps the last entries of a shard that has left it

**Mended.** Those that it never learned to be committed counted against its budget for good, so with a small one it said that its disk was full.

## How it showed

In one of 56,012 fresh seeds (4036053, at `bd01ec97`), a witness's disk was put back to a time when it held 7 KB beyond its commit index. The shard had moved to another witness since, and the budget was 4 KB.

## Cause

A former member forgets only up to its own commit index, and no owner sends it a later one.

## Fix

They count against no budget, once the shard is in place elsewhere and the witness has forgotten all that it may. Its free space still counts them.

We did not make it drop them. The owner could confirm the hash at the end of that log, but that would not free a deposed owner's entries, and to drop those changes what the replica says in an election.

## Test

`TestTheLastEntriesOfAFormerSeatSpendNoBudget`.

## Cost

A witness may keep, beyond `witness_budget`, the entries that were in flight for each shard that has left it, and the segments that they are in. Emptying the node frees them.
