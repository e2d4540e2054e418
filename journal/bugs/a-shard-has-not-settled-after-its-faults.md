# An owner withholds entries from the region that it waits for

**Mended.** Bets stopped for as long as the detour lasted. No loss was seen.

## How it showed
In seed 4270110645 at `f1015449`, north-1 still owned a shard of South's 10 s after the last fault. That was only a symptom: south-1 was catching up on the other shard, and got no entry for 10 s.

## Cause
An owner sends no backlog to a laggard whose narrow path also carries the frames of a voter that completes a majority without it. South relayed for the witness, and North and the witness are a majority.
But `stand_in_after` was `"never"`, so nothing could be released without South. The refused bets then kept its path counted as narrow.

## Fix
The owner spares the path only if the others could release entries as well as commit them. Without stand-ins, that takes a current voter in the other region.
To exempt that whole region would have been shorter, but a laggard there may be relaying for its current neighbour.

## Test
`TestALaggardThatRelaysIsCaughtUpIfNobodyMayStandInForIt`.

## Cost
None.
