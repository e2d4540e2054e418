# A node whose links flapped drove the shards from its neighbours

**Mended.** Two sound nodes stepped aside twice, and their shards were not home within 10 s of the end of all faults. Bets went on.

## How it showed
The simulator's seed 770762, in which north-3 alone is cut from every other node, for 0.8 s in each 1.6.

## Cause
A node takes a neighbour's word that the site's links are slow, since the neighbour has tried the path by way of it. But this neighbour's link to it was flapping too.

## Fix
It takes no such word from a neighbour that it has heard for under 2 s (`sharesSlowLinks`). To doubt one with a bad uplink too cost a cell of the matrix two more moves.

## Test
`TestAFlappingNodeDrivesNoShardFromItsNeighbours`.

## Cost
If a site's links turn thin just after such a cut, each node must find that out for itself.
