# `region return` did not end for a region that was far from both other sites

**Mended.** The command waited until the links were mended, or for 15 minutes. Bets went on.

## How it showed
A tester of distant regions found it with real nodes, with South 300 to 900 ms from both North and the witness.

## Cause
Such a region steps aside as slow, since bets are quicker in the other. It takes shards only [while that one is emptied](a-region-change-waits-for-a-late-link.md). The command waited for it to own its shards all the same.

## Fix
If every node of the region has stood aside for its links for 30 s, and every shard takes bets, the command says so and ends. `node add` and `node restart` wait as long. The region is no longer emptied.

## Test
`TestAReturnEndsOnceTheRegionHasLongStoodAsideForItsLinks`. The tester's case ended after 31 s.

## Cost
Exit code 0 no longer proves that the region owns its shards. The last line says whether it does.
