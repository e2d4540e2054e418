# An empty file passed for a volume, and a slow store for one that had lost them

**Mended.** Both came with [the step `seek`](an-unmissed-volume-goes-unmentioned.md).

## How it showed
An independent test emptied three evicted volumes in both stores. `mend` exited 0 with nothing done, and a salvage's plan named nothing. With whole stores that took 7 s to list, the plan called every evicted entry gone.

## Cause
A node went by names alone. The plan ignored that a node had failed to list its store.

## Fix
A file that is smaller than the volume which was evicted counts only if its footer opens. Size alone cannot decide, since another replica may have packed the same entries otherwise. The plan says `not checked` of entries whose store was not listed.

## Test
`TestASalvageTellsOfEvictedEntriesThatNoNodeCanGet`, now on real processes.

## Cost
One read for each smaller file, within the listing's 6 s. Rot that keeps a file's size still shows only to the scrub and `verify`.
A slow listing of the other region's store [still counted as an empty one](a-slow-other-store-counts-as-empty.md).
