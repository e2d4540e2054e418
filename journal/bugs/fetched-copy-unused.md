# One entry with no copy stopped the mending of others

**Mended.** While one damaged entry had no copy within reach, others whose copies had come stayed unreadable, and no damaged index of any shard was rebuilt.

## How it showed

With North dead and one bad disk in South, a retry was undecided for as long as the outage lasted, although the witness held its entry. So was one on a shard whose log was sound.

## Cause

A segment was healed only once all its holes had copies, and until then a copy could not be read. And a node had one rebuild of the index at a time, which kept its place while it waited for a hole.

## Fix

A copy is served as soon as it has come. After five seconds with no new one, the healer writes those that it has, unless a block of the segment cannot be read.
Each damaged run has a rebuild of its own. One that waits, for an entry or for room, lets the others and the scrub go on.

## Test

`TestAnEntryIsHealedThoughItsNeighbourHasNoCopy` and `TestAnIndexIsRebuiltThoughAnotherWaitsForAnEntry` in `internal/server/host`. `TestACopyIsUsedAndKeptThoughAnotherNeverComes` in `internal/storage/segment`.

## Cost

A segment may be written more than once. A rebuild that waits keeps its scratch files and its ledger, and there may now be several.
