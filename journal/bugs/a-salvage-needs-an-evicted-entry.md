# A salvage failed for want of a store that it had been told to give up

**Mended.** Only a restore was left, which gives up more.

## How it showed
An independent test salvaged a shard that had taken no bet since a restore, with both stores out of the nodes' reach.

## Cause
To date a log, or to compare two, the salvage read entries that had been evicted, and failed with the read.

## Fix
Such an entry now counts as a rotten one does: it dates and proves nothing. The time that is shown can only be earlier for that. The plan lists as gone the oldest entries of each shard whose first entry no node can get.

## Test
`TestASalvageNeedsNoEntryThatHasBeenEvicted` and `TestASalvageTellsOfEvictedEntriesThatNoNodeCanGet`.

## Cost
One more read for each shard, while the nodes are stopped.
