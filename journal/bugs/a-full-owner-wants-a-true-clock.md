# A full owner would hand over to no region with a wrong clock

**Mended.** With North's disks full and South's wall clock wrong, every bet was refused, with a `notAfter` or without. Nothing was lost.

## How it showed
A tester of the core found it with real nodes, in three runs of three. With North dead, South took bets after 0.15 s.

## Cause
Every heir had to have a clock that was not outvoted, however much worse off the owner was.

## Fix
A full owner accepts such an heir. That does not hand the shard back, since a full replica is no heir.

## Test
`TestAFullOwnerHandsOverToARegionWithWrongClocks`, which requires just one move. The tester's plan passes.

## Cost
None. Bets with a `notAfter` still wait while the only region with room has the wrong time, as they would if the other were dead.
