# A restore used versions again

**Mended.** A reopen that was meant for the old cluster ended a restore's suspension, before any trader had looked at the market.

## How it showed

A market was suspended for a goal after the backup, and the cluster was lost. The desk sent its reopen again, as it should, until the restored cluster answered. It was accepted, and bets got in.

## Cause

The restore's suspension took the backup's version plus one, which is always that of the first change that was lost. A market that was suspended in the backup kept its version.

## Fix

Every open or suspended market gets a suspension, blanket unless it renews a trader's, whose version leaps by 2^32 and a random amount up to 2^44. No clock is
involved, and two restores of one backup all but certainly differ. A flag in the record's cause allows the leap, and no request can set it.

This does not reach a market that the backup lacks, if it is created again, nor the versions of records that `recover --accept-loss` gives up.

## Test

`TestAReopenFromBeforeARestoreEndsNoSuspension`, `TestARestoresSuspensionLeapsAndLeavesATradersUnmarked`.

## Cost

Protocol version 8: older builds cannot read a restored log, or a backup of it. A cluster that an older `init` made is restored with no leap. Versions have about 13 digits after a restore.
