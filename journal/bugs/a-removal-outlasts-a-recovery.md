# A removal that outlasted a recovery cut off a node that was not drained

**Mended.** A change to the registry could be written after `recover --accept-loss`, although it had been checked against a log that the recovery gave up.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
By reading, and then in the simulator. North-2 checks the removal of south-2, which is drained, and is cut off as it writes. A recovery gives it up, and loses the drain.
North-2 returns, and its write removes south-2, which is in service again.

## Cause
The write names the version of the registry's market that it read. Every other market's version leaps after a loss. This one's did not, so a new log [of the same length](a-change-outlasts-a-recovery.md) had the same version.

## Fix
It leaps too. The write then loses its race, and its node reads the log and checks the change again.

## Test
`TestARemovalThatWasCheckedBeforeARecoveryRemovesNoVoter`, in `internal/lab/sim`.

## Cost
A few bytes in the first change after a loss, in a form that protocol 8 already reads. An owner of an earlier release does not leap.
