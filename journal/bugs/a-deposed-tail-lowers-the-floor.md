# A deposed owner's tail let a recovery keep less than its survey saw

**Mended.** `recover --accept-loss` gave up an answered bet that a remaining node had, where it should have waited for that node. It took one more failure while the command ran.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator, with five voters. North was cut off, and north-1 wrote up to entry 13 of epoch 1, which nobody else saw. South-1 took over, and answered a bet at entry 6 of epoch 2.
The power failed before the witness knew that the new grant was committed. South-1 and north-2 lost their disks, and south-2's went back to entry 5.

The command had no cluster file, so it needed consent to loss. The witness was named, as if for data that it had lost of another shard, and died after the survey.
The shard recovered without it, and the bet was then resolved as aborted. Without north-1's tail the shard waits for the witness, and keeps the bet.

## Cause

The permission says [where the remaining log ends](a-recovery-keeps-less-than-it-said.md). The survey left out a deposed owner's tail only if some replica knew of a later grant that was committed (`holdsUpTo`).
None did, so it sent entry 13 of epoch 1. South-2's log was shorter than the witness's, but passed for a later owner's (`Permission.KeepsLess`).

## Fix

The survey judges who is deposed by the epoch in which each log ends, and not by the grants (`latestEnd`). A node of an earlier release does not say that, so its tail still counts.
The deposed log itself [could still win](a-deposed-tail-passes-the-floor.md).

## Test

`TestADeposedOwnersTailDoesNotLetARecoveryKeepLess`.

## Cost

None.
