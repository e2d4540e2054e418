# A salvage keeps no copy of the rest of a volume that it cuts through

**Open.** It concerns only records that the salvage has said may be gone. No answer is wrong.

## How it showed

An outside test salvaged a cluster from one old disk and one that was being rebuilt. Of the 24 volumes that the second had copied, 22 went to `set-aside/`. The two in which a kept log ended did not.

## Cause

The log still relies on the first part of such a volume, so it is not moved. It is later replaced by one that has only that part.

## Fix

None yet. The node could copy it aside as it enters the generation. Better, a salvage could count the volumes that a replica has copied, and keep their entries.

## Test

`TestASalvageSetsAsideTheVolumeThatItCutsThrough`, which is expected to fail.

## Cost

Up to one volume of each shard cannot be inspected afterwards, unless the data folders were copied first, as `status` advises.
