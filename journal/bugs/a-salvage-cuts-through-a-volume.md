# A salvage keeps no copy of the rest of a volume that it cuts through

**Mended.** It concerns only records that the salvage has said may be gone. No answer is wrong.

## How it showed

An outside test salvaged a cluster from one old disk and one that was being rebuilt. Of the 24 volumes that the second had copied, 22 went to `set-aside/`. The two in which a kept log ended did not.

## Cause

The log still relies on the first part of such a volume, so it is not moved. It is later replaced by one that has only that part.

## Fix

A salvage now [counts the volumes that a replica has copied](a-salvage-passes-over-copies.md), and keeps their entries. It cuts through one only if that is damaged, and the operator has given it up by name.
The node then copies what it can read of that volume to `set-aside/`, if it has the room.

## Test

`TestASalvageKeepsTheVolumesThatARebuildHasCopied` and `TestASalvageSetsAsideTheVolumeThatItCutsThrough`.

## Cost

Those entries pass through the operator's machine, on their way to the node that holds the log.
