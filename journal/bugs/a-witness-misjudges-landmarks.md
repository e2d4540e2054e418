# A witness misjudged the landmarks that it had skipped

**Mended.** It could stop for good beside its own ledger, and could follow a second one. No release had [landmarks](ledgers-of-the-same-epochs.md) yet.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in three tests.

- A seat took the word of another that led, and that had skipped a landmark. It restarted, and stopped with "no recovery explains it" for the next owner.
- A seat held more than 16 uncommitted landmarks, and the next owner had only the first few. It stopped at that owner's second append.
- A healthy witness met a ledger that had parted from its own, by a landmark among the entries that it had skipped. It dropped its log, and followed.

## Cause

A witness replaced what it knew with whatever an owner showed it, at any time. So the range that it claimed to know could shrink, which a state without landmarks
does not record, or could grow over some that it had dropped. And an owner showed its landmarks only until they had been compared. After the next skip the witness could deny none.

## Fix

A witness learns only as it skips, and joins the owner's landmarks to its own. A trim point that it may skip to always says that there are no more since the newest.

## Test

`TestASeatForgetsNoLandmarkForAnOwnerThatKnowsLess`, `TestASeatThatDroppedUncommittedLandmarksDoesNotDenyThem`, `TestAWitnessThatHasSkippedStillKnowsItsLedger`.
`TestReplicasOfOneLedgerNeverSeemToDiffer` and `TestAWitnessKeepsNoLandmarkThatARecoveryMayHaveGivenUp` guard the fix.

## Cost

3 to 11 bytes in a renewal to a witness, while the trim point moves.
