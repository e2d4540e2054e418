# One ledger's entries were appended to another's

**Mended.** If two ledgers had used the same epochs, a node of one followed the other's owner, and said nothing.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in a test. Two ledgers were each founded in epoch 1. A replica with 7 entries of the first met the owner of the second, and took its entries 8 to 13.
It takes a second ledger to exist already, which is beyond the faults that are covered.

## Cause

Raft compares logs by index and epoch, and so did [the guard](the-right-copies-are-set-aside.md). That guard also took any recovery as the explanation of a difference.
But one that accepts no loss keeps every committed entry, so it explains none.

## Fix

Every boot is suspect, so a second ledger begins with an election by everyone or a recovery. The grant of such an election now holds a random number, and is called a landmark.
A replica saves its log's first landmark and its newest 15. An owner sends its own with every append and trim point, until the replica has acknowledged the log up to the last, [and up to its grant](uncommitted-entries-pass-the-landmarks.md).
The replica compares them first, and stops if they differ in what it has committed. A witness takes the owner's word for [those that it skips](a-witness-misjudges-landmarks.md).
Copies for a damaged entry come with their log's landmarks, and are ignored if those differ up to that entry.

A node now sets its log aside only for an owner whose era is high enough for a restore, or a recovery that accepts loss. For any other it writes `homeward.hold`.
An earlier release took the era of every recovery from the wall clock, so those eras count too. None of them is drawn now, and the next after one is a high one.

What is still not seen has pages of its own: [by a replica](the-guard-has-blind-spots.md), and by a reader of the feed with [a cursor from before protocol 10](an-old-cursor-crosses-ledgers.md).

## Test

`TestAReplicaTakesNothingFromAnotherLedgerOfTheSameEpochs`, `TestAReplicaStopsRatherThanMixTwoHistories`, `TestAnOwnerLeavesALandmarkOnceTheProtocolAllowsIt`,
`TestAHoleIsNotFilledFromAnotherLedger`, `TestANodeThatAnEarlierReleaseGaveUpSetsItsLogAside`, and `landmarks.pml` (in `ccb1f64`).

## Cost

Under protocol 9: 8 bytes in such a grant, a new kind of entry and two of message, and about 10 bytes for each landmark in a replica's state and in the first appends of an epoch.
A node stops, and waits for an operator, if it has records that a plain recovery gave up because a disk was old unnoticed. So did
[one in 1,024](a-clocks-era-passes-for-plain.md) of those that an earlier release gave up.
If an earlier release has recovered or restored a cluster, market versions leap at its next recovery of any kind.
