# A cursor that has passed a lost recovery is refused, although no record was given up

**Open.** A feed reader, an export or a backup must start again, though all that it has read is still in the ledger. No record is lost, repeated or wrong.
For an ordinary election [this is mended](a-cursor-names-a-lost-election.md).

## How it showed

A tester of that fix found it. North died, a node in South restarted, and South went on with a `recover` that lost nothing. A reader caught up, and no bet was made.
South and the witness then lost their disks, and North went on with `recover --accept-loss`. All 24 records that the reader had were in the final ledger, and its cursor was refused.
It takes more than the faults that are covered.

## Cause

A cursor never falls back over a recovery, or an election by everyone. And one from before protocol 11 does not say where its last records were, so it cannot fall back over an election that it had passed by then.

## Fix

We tried a cursor that names only its last records. A reader that had passed a recovery then went on at a replica which that recovery had given up, and took its records. Another went on in a second ledger.
That is a wrong answer, and so worse. `TestACursorThatHasPassedARecoveryReadsNothingThatItGaveUp` failed with it.

No node can tell the two cases apart. Take a recovery in each region, neither of which knew of the other, and a reader that has passed South's and now asks North.
If the operator ran North's last, it should go on. If the operator ran South's last, North is the side that was given up, and it must be refused.
The cursor and North's log may be the same to the bit in both, since eras are drawn at random. Only the operator knows.

Export again. If the old file has no rows that the new one lacks, nothing that you had read was lost.

## Test

`TestACursorGoesOnIfOnlyARecoveryWithNoRecordsWasGivenUp`, in `internal/server/feed`, is expected to fail.

## Cost

None.
