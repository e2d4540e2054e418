# `recover` ignored damage, and the pages had the last sound copy erased

**Mended.** `recover` said that nothing could be lost beside a rotten entry, and the operator then erased the only sound copy, as the pages said to.

## How it showed

North was down. An entry had rotted on the one full replica that was left, and the witness had trimmed it. After `recover`, North was wiped before its return, and no disk had the bet.

## Cause

The command counted a replica as intact unless it had lost its data, and never looked at damaged entries. The pages asked for the wipe to keep [epochs apart](recoveries-share-an-epoch.md).

## Fix

A shard is at risk if a node that keeps it has damaged entries, and the others that answer do not hold all that it has committed. `status` then says "Not certain" and "Erase no disk".
At first that left out the witness, which has the only other copy of what it stood in for. The check from outside found that, in its scenario `recover-beside-rot`.
It also took a deposed owner's uncommitted entries for copies, since they have the same indexes. A replica that lacks the newest grant now counts only for what it has committed.

The rule cannot cover rot which has yet to be found. So no page or command now has a disk erased before every shard has every copy without it, `node remove` included.

## Test

`TestDamageIsARiskUnlessARemainingNodeHasACopy`, `TestDamageAtTheWitnessIsARiskUnlessTheRegionHasCaughtUp`, `TestADeposedOwnersTailIsNoCopyOfDamagedEntries`, and `TestRecoverKeepsTheLastSoundCopyOfABet` on real processes.

## Cost

A status does not say which shard has the damage, so every stopped shard of that node is listed, and needs `--accept-loss`. With that flag the damaged entry is still mended if a lost node returns.
