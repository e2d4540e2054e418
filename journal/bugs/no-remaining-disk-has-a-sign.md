# `recover` goes ahead on old disks that no remaining node can tell from sound ones

**A limit.** It takes bad disks in two sites, which no promise covers. No fix from the disks alone exists.

## How it showed

Two independent tests of `recover`. In one, South's disk is put back to a copy that was made while North was down, and the witness is wiped. The bets since the copy are lost.
In the other, [nodes that were replaced long ago](an-old-file-recovers-former-voters.md) are started from old copies, with an old `cluster.json`. They begin a second ledger.

The simulator's salvages in mid-storm can meet it too, in about one seed of 13,000. In seed 91000001079 at `f1015449`, South won an epoch with the witness while North was paused. South's disk went back, the witness lost its own, and the recovery led that epoch again.
A leap in the recovery's epoch would hide that symptom, and still lose any bet of the forgotten epoch. So the referee ends such a run and counts it, if it can prove that nothing in reach had a sign: see `referee_limits.go`.

## Cause

Every trace of the later bets is on a disk that is out of reach, erased or put back.

## Fix

Nodes now [save all that they hear](evidence-of-a-commit-is-forgotten.md), which mends every case in which a remaining one had been told. For the rest, `model/check.sh blind NO_GOOD_DISKS` gives two runs with the same disks, of which only one has lost a bet.

An idle disk's mark now moves, and [`recover` reads the stores' receipts](an-idle-copy-passes-for-the-disk.md). What is left has no evidence anywhere in reach: the twin's operator has the same file, and no store answers in either run.
If the cluster has stores and none answers, `recover` [refuses until they are given up by name](a-salvage-calls-gone-what-its-backup-has.md).

## Test

`TestARecoveryKeepsABetOfWhichNoRemainingDiskHasASign`, which is expected to fail. `TestTheRefereeKnowsARecoveryThatNothingCouldHaveStopped`, and the two tests beside it of what the referee does not excuse.

## Cost

Accepted bets are lost, and their keys can be decided again. `recover` prints through what time it has verified each shard, so an operator who knows of a later bet can stop.
