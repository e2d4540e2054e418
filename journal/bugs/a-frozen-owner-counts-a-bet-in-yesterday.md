# A frozen owner counts a bet in the period that has ended

**Mended.** The fix below cost a round trip, which [provisional debits](../provisional-debits.md) have won back. A customer could stake what was left of yesterday's limit a little after midnight, beside all of today's.

## How it showed
It followed from asking what each kind of wrong clock can do to [a limit](../limits.md), and a story in the simulator confirmed it.

## Cause
A frozen machine wakes with a slow clock, and with readings of its peers' clocks that still agree. For up to a round trip it dated debits by that clock.
Its entries commit only if nobody has replaced it, so the freeze must be short, or a region dead. A period must also have ended during it.

## Fix
Every debit that a limit counts waits for new readings, as a bet with a deadline does.

| Option | Why not |
| --- | --- |
| Only a debit that a limit may reject waits (`f39ccc42`) | No rejection is false, but the limit can be passed |
| Only those near midnight wait | The owner cannot know for how long it was frozen |
| Count a debit again if it is still open when its period ends | Every midnight would then reject some bets falsely |
| Decide at once, and if the next readings show a slow clock, count the debits since the last good one in today too | Not built. It would win the round trip back, and is the next thing to try. The correction must outlast a failover |

## Test
`TestAnOwnerThatWasFrozenCountsNoBetInYesterday`, and `TestAnOwnerThatWasFrozenRejectsNoBetByYesterdaysCount`.

## Cost
The mean of 20 bets in the simulator, with the regions 35 ms apart:

| The bet's market | It enters | No limit, ms | With one |
| --- | --- | ---: | ---: |
| In the other region | At its account's home | 49 | 77 |
| | At its market's | 75 | 112 |
| In its account's shard | At either | 38 | 111 |

Real processes were timed only once, on two cores of an overloaded machine. The median went from 154 ms to 238, and the CPU did not rise.
