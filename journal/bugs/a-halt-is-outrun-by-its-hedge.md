# Go's `Halt` never returned while a region was cut off

**Mended.** Every shard was halted meanwhile, but the caller was not told.

## How it showed
`TestAHaltAndItsEndGoRoundWhateverARegionCannotReach` hung once its stand-in cluster took 150 ms over a halt.

## Cause
Each pass of a halt is hedged after 120 ms, and took the first answer. A region that is cut off may answer at once that it reaches no shard, so it won every pass.

## Fix
The slower answer of each pass counts too. A shard is done once any answer has left it out.

## Test
The same test.

## Cost
None.
