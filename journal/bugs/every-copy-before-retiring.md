# `status` let a second site's disk go bad too early

**Mended.** It showed every copy beside a drained node on an old disk. After one more bad disk, the founders started a second ledger.

## How it showed

North-1 had been replaced while it was down. South-1 was drained, and came back on an old disk, cut off from its peers. `status` showed every copy. After a power cut the witness came back on an old disk too, and the three elected an owner.

## Cause

A former voter is harmless only once it has retired, for which it must hear the owner. "Every copy" looked only at voters. The simulator did wait for the retiring, so it played fewer faults than the promises name.

## Fix

Each node lists the shards whose replicas have neither been vouched for nor retired on disk since it started, dormant ones included (`may_be_old` in its status). Those do not have every copy.
The simulator lets the next site go bad on that same word.

## Test

`TestAShardLacksACopyUntilAFormerVoterHasRetired`, and `TestADrainedNodesOldDiskCountsUntilItHasRetired` on real processes.

## Cost

One more field in the API. A shard whose move is held up lacks "every copy" if a former voter restarts meanwhile. A node of an older release does not give the list.
