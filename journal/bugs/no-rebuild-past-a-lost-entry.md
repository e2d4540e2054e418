# No node could be rebuilt past an entry that had rotted everywhere

**Mended.** Each disk that was lost afterwards cost the shard's whole history a copy, and the last one cost the history itself. [Some cases](some-rebuilds-stop-at-a-lost-entry.md) remain.

## How it showed
A test rotted one old bet in both regions, and then replaced South's disk. South voted again, and never got its ledger.

## Cause
A donor packs nothing past a hole, so it had no file to offer. If the hole was in a file already, the receiver refused each copy of that.

## Fix
The hole is copied too. The rebuilt replica loads a peer's index, serves as its donor does, and leaves undecided only the calls that need the entry. A copy that comes later mends it in the usual way.

- A donor whose hole has lasted writes what follows its files into a piece that only peers read. A block that fails its checksum on purpose stands for each hole, so no format or message has changed.
- A receiver takes a damaged file once it has refused 16 in a row. It first leaves a mark, and counts as no copy up to the hole until that is mended. So no witness trims the entry on its word, and no replica that may have it is told to leave.

We rejected packing the donor's own log in that way. It would free the segment, and the rotten bytes may be all that is left, or may read again after a restart.

The entry after a hole must carry its own hash. The first build's read of one record took that hash for the start of a batch, and so could miss the record. `TestASkippedEntryCostsNoOther` caught it.

## Test
`TestAShardOutlivesAnEntryThatHasRottedEverywhere`, `TestOnlyTheCallsThatNeedALostEntryAreUndecidedAfterRebuilds`, `TestASkippedEntryCostsNoOther` and `TestEpochsAreFoundAroundAHoleOrNotAtAll`.

## Cost
Each damaged file crosses the link 17 times. A donor keeps one extra piece for each such shard until it restarts. The shard is not said to have every copy, so no move of it ends, until the entry is mended.
