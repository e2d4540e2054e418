# Beside an exhausted witness, one restart stopped shards for up to 18 s

**Mended.** Every voter was up. With the default `lease` it was 5 s. Nothing was lost.

## How it showed
A tester of the core found it with real nodes, in 1+1+1 with a `lease` of 2 s.

## Cause
The witness renewed the lease, but took no entries, so the entry that vouches for the restarted node could not commit. An owner calls an election by everyone for that, unless its majority is only slow. It took the witness for slow.

## Fix
A voter whose disk is exhausted does not count as up to date. Who may vote, and who may win, are as they were. The tester's case now stops for 2 s.

## Test
`TestARestartBesideAnExhaustedWitnessStopsNoShardForLong`.

## Cost
None.
