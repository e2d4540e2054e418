# A node that a salvage had given up went on rewriting its disk

**Mended.** It lost no entry, but that disk may be the only copy of the bets that were given up.

## How it showed
[The fifth outside check](../fifth-check.md), with small volumes. The promise that the disk is untouched was then reworded.

## Cause
Packing and eviction run beside the node's loop, and nothing told them.

## Fix
Once a node hears of a later generation, it packs, evicts, recalls and reclaims nothing, and saves no commit. Its log and its volumes stay the same, byte for byte.

The rest of the disk cannot. A node must save its mark before its first frame, and only a peer's answer can tell it that it was given up. The index can be made again from the log, so it may finish a merge.

## Test
`TestAPreservedDiskPacksNothingUntilItIsFreed` and `TestNodesThatHearOfALaterGenerationTakeNoMoreBets`. The outside check's `given-up-disk-is-kept` now compares those bytes too.

## Cost
Such a node does not scrub its volumes either. One that starts out of reach of the new generation packs as usual until it hears.
