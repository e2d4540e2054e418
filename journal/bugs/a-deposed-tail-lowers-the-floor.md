# A deposed owner's tail lets a recovery keep less than its survey saw

**Open.** `recover --accept-loss` gives up an answered bet that a remaining node had, where it should wait for that node. It takes one more failure while the command runs.

## How it showed

In the simulator, with five voters. North was cut off, and north-1 wrote up to entry 13 of epoch 1, which nobody else saw. South-1 took over, and answered a bet at entry 6 of epoch 2.
The power failed before the witness knew that the new grant was committed. South-1 and north-2 lost their disks, and south-2's went back to entry 5.

The command had no cluster file, so it needed consent to loss. The witness was named, as if for data that it had lost of another shard, and died after the survey.
The shard recovered without it, and the bet was then resolved as aborted. Without north-1's tail the shard waits for the witness, and keeps the bet.

## Cause

The permission says [where the remaining log ends](a-recovery-keeps-less-than-it-said.md). The survey leaves out a deposed owner's tail only if some replica knows of a later grant that is committed (`holdsUpTo`).
None did, so it sent entry 13 of epoch 1. South-2's log was shorter than the witness's, but passed for a later owner's (`Permission.KeepsLess`).

## Fix

None yet. The survey should judge who is deposed by the epoch in which each log ends, as `earliestEnd` does, and not by the grants.

## Test

`TestADeposedOwnersTailDoesNotLetARecoveryKeepLess`, which is expected to fail.

## Cost

None.
