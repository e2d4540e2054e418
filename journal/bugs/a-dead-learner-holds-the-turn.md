# A move that waited for a dead node held up replacements in the other sites

**Mended.** A dead node was not replaced, although its site had a spare. One more failure then stopped a shard. Nothing was lost.
That `node remove` then did not end was [another bug](a-removal-waits-for-another-site.md).

## How it showed
A tester of the operator's tools found it with real nodes. North died with a move pending inside it, and then south-2 died.

## Cause
A shard has one learner at a time, and always took the first newcomer that placement named, whether or not it answered.

## Fix
A learner that is silent gives way to a newcomer that is in touch. So does one whose disk is full or hangs, which at first kept its turn, as a second tester showed. Any other keeps it. Each swap is as it was, so only their order changes.

A third tester showed that two newcomers whose syncs took 1.6 s then took the turn from each other for minutes. So a disk now counts as hung only after 4.8 s.
A fourth showed that one such newcomer then held up a sound one for good. So that allowance ends after a turn of 30 s.

## Test
`TestASwapThatWaitsForADeadNodeHoldsUpNoneInAnotherSite`, `TestNewcomersWithSlowDisksDoNotTakeTheTurnFromEachOther` and `TestANewcomerWithASlowDiskHoldsUpASoundOneOnlyForItsTurn`.

## Cost
A learner that goes silent for a moment may have to wait for another site's swap. It keeps what it has copied. A sound newcomer may wait 30 s for a slow one.
