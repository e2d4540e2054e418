# A restore used versions again

**Mended.** A reopen that was meant for the old cluster ended a restore's suspension, before any trader had looked at the market.

## How it showed

A market was suspended for a goal after the backup, and the cluster was lost. The desk sent its reopen again, as it should, until the restored cluster answered. It was accepted, and bets got in.

## Cause

The restore's suspension took the backup's version plus one, which is always that of the first change that was lost. A market that was suspended in the backup kept its version.
A market that the backup lacked began again at version 1, and `recover --accept-loss` used the versions of the records that it gave up.

## Fix

A restore and a recovery that accepts loss both begin a distant era, drawn at random. The first epoch of such an era is the **floor** of its versions: a change or a creation that would
not pass it takes the version just above it. No clock is involved, and two restores of one backup all but certainly differ. A flag in the record's cause allows the leap, and no request can set it.

A restore gives every open or suspended market a suspension, blanket unless it renews a trader's, so those leap at once. It refuses a cluster that an older `init` made, whose log could not hold the flag,
until `first_protocol` is raised in its configuration. To run `init` again would have thrown away a standby cluster's certificates and tokens.

The first fix added a random amount to the restore's suspensions alone, and so missed the other two roads.

## Test

`TestAReopenFromBeforeARestoreEndsNoSuspension`, `TestAMarketThatIsCreatedAgainAfterARestoreReusesNoVersion`, `TestARecoveryThatAcceptsLossReusesNoVersion`,
`TestARestoresSuspensionLeapsAndLeavesATradersUnmarked`, `TestARestoreRefusesAClusterThatAnOlderReleaseMade`, `TestAVersionLeapsAfterALossOnlyOnceTheProtocolAllowsIt`.
The simulator's referee requires the leap after each recovery that accepts loss.

## Cost

Protocol version 8: older builds cannot read a restored log, or a backup of it. Until it is in force, a recovery makes no version leap. Versions have about 16 digits after a leap.
Later recoveries make them leap again even if they lose nothing, as can nine or more such recoveries by themselves.
