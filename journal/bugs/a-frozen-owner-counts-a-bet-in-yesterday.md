# A frozen owner counts a bet in the period that has ended

**Open.** A customer can stake what was left of yesterday's limit a little after midnight, beside all of today's.

## How it showed
It followed from asking what each kind of wrong clock can do to [a limit](../limits.md), and a story in the simulator confirmed it.

## Cause
A frozen machine wakes with a slow clock, and with readings of its peers' clocks that still agree. For up to a round trip it dates debits by that clock.
Its entries commit only if nobody has replaced it, so the freeze must be short, or a region dead. A period must also have ended during it.

## Fix
A debit that a limit may reject now waits for new readings, so no rejection is false. So do rises, deposits and reopens. An accepted debit does not.

| Option | Why not |
| --- | --- |
| Every debit of a limited account waits | A third round trip for nearly every bet. It would take one line, in `needsFreshTime` |
| Only those near midnight wait | The owner cannot know for how long it was frozen |
| Count a debit again if it is still open when its period ends | Every midnight would then reject some bets falsely |

## Test
`TestAnOwnerThatWasFrozenCountsNoBetInYesterday` is expected to fail. `TestAnOwnerThatWasFrozenRejectsNoBetByYesterdaysCount` passes.

## Cost
A bet that a limit rejects takes up to one more round trip.
