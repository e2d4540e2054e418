# With true clocks, bets with a deadline were never decided beside a voter that kept stalling

**Mended.** Bets with a `notAfter` stayed undecided for as long as the faults lasted, while others were answered in 0.3 s. Nothing was lost.

## How it showed
A tester of the core found it with real nodes. North was dead, and the witness ran for 30 ms in every 330. None of 584 attempts was decided.

## Cause
A bet waits for readings of the voters' clocks that were taken after it arrived. A reading counts for one `lease`. So the last one ran out before the next came, and the owner refused every waiting bet. A retry began the wait again.

## Fix
A bet goes on waiting if readings of the last 2 s agree. It is still decided only by fresh ones, taken after it arrived. `status` goes by the same 2 s before it disputes a clock.

## Test
`TestDeadlinesAreJudgedBesideANeededVoterThatKeepsStalling`. The tester's case then accepted 93 of 93, within 0.7 s.

## Cost
If the last voter that agreed dies, such a bet may be told `unavailable` after 2 s, and not at once.
