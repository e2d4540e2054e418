# A shard changed owner more often than its faults called for

**Mended.** Three pairs of faults each moved a shard more often than [the matrix](../matrix.md) allows. Each move costs its bets a few hundred milliseconds. None was lost.

## How it showed
| Cell | Moves |
| --- | --- |
| `1+1+1/flapping@north:south/cut@north:witness` | 11. The shard went home just before each flap, five times |
| `2+2+1/thin@north:south/uplink-cut@north-1` | 3. It moved on to a neighbour 13 s after its failover |
| `1+1+1/one-way-cut@north:witness/wiped@south-1` | 3, with a stall of 2.9 s |

## Cause
- [A failed return doubles the wait](../going-home.md), but returns were counted from committed grants. An heir that was cut off at once left none, so the wait never grew.
- A shard does not move to a neighbour while placement's first choice may yet recover. That was judged anew at every moment, and the first choice fell silent while its path changed.
- A relay that had restarted was left for what had been lost while it was down, just as it worked again, and was then rested for a second. The owner that had been elected through it lost its lease.

## Fix
- An owner counts a return when it hands over (`group.noteHandover`).
- The first choice is given up only once it has been out of touch for 3 s (`tenure.hopefulUntil`).
- The paths by way of a relay are judged afresh when it restarts (`View.excuseRelay`).

## Test
`TestAReturnThatFailsBeforeItsGrantDoublesTheWait`, `TestAShardGoesToANeighbourOnlyOnceItsFirstChoiceStaysSilent` and `TestARelayIsNotLeftJustAsItHasRestarted`. The cells now have 5, 2 and 2 moves.

## Cost
A handover home that comes to nothing doubles the wait for the next. A move to the second choice may come 3 s later.
