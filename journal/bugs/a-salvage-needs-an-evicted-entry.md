# A salvage failed for want of a store that it had been told to give up

**Mended.** Only a restore was left, which gives up more.

## How it showed
An independent test salvaged a shard that had taken no bet since a restore, with both stores out of the nodes' reach.

## Cause
To date a log, or to compare two, the salvage read entries that had been evicted, and failed with the read.

## Fix
Such an entry now counts as a rotten one does: it dates and proves nothing. The time that is shown can only be earlier for that.

## Test
`TestASalvageNeedsNoEntryThatHasBeenEvicted`.

## Cost
None.
