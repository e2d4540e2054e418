# Uncommitted entries of another ledger slipped past the landmarks

**Mended.** A replica could still join [two ledgers of the same epochs](ledgers-of-the-same-epochs.md), if it held the other's landmark and did not know it to be committed. No release had landmarks yet.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

When landmarks were modelled (`landmarks.pml`, in `ccb1f64`), and then in three tests. Each way takes a second ledger, whose owner has the very epoch that the first one's has.

- An append held an entry with the index and epoch of one that the replica had. Raft kept the replica's own, and acknowledged it.
- The replica acknowledged an entry before the two logs part, so the owner stopped showing its landmarks. The next append was lost, and the one after it followed on from the other ledger's entry.
- The replica acknowledged one owner's grant. The other owner, in the same epoch, replaced that. The first then went on from the second's entries.

A fourth was found by reading, since the model has no renewals. One from the other owner said how much was committed, and the replica committed that much of the first's entries.

## Cause

A replica compared landmarks only up to the entry before an append, and the owner took one comparison to hold for good.

## Fix

A replica compares up to the last entry of the append that it seems to have. An owner shows its landmarks until its own grant is acknowledged: two owners of one epoch differ by then.
And a replica crashes if a second node sends it entries or renewals in one epoch, as an owner always did. Its next boot compares afresh.

## Test

`TestAReplicaDoesNotTakeItsOwnUncommittedEntriesForAnotherLedgers`, `TestAnOwnerShowsItsLandmarksUntilItsGrantIsAcknowledged`, `TestAReplicaTakesNoEntriesFromTwoOwnersOfOneEpoch`
and `TestAReplicaCommitsNothingForASecondOwnerOfOneEpoch`.
In the model, `NO_OVERLAP`, `NO_SHOWING_TO_GRANT` and `NO_ONE_OWNER`.

## Cost

About 10 bytes for each landmark, in a few more appends of each epoch, and in all those of a catch-up that has yet to reach the grant.
