# `recover --accept-loss` counted the log of a node that was cut off

**Mended.** It said that a shard's log would be kept up to its end, and the shard then went on with an empty one. No release had reseating.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in the simulator. North-2 had the only log, and was no voter. It answered the operator, but heard no other node. The command said that 18 entries remained, and the empty voters kept none.

## Cause

The [check for a split](a-reseating-is-forgotten.md) left out any node that was alone, since one node can elect nobody. But the plan counted its log, and the others do not wait for a node that is no voter and that they cannot hear.

## Fix

The command accepts loss only if all the nodes that answer are one group. It names the smallest.

At first only the command kept that rule, and the same log was lost if its node died or was cut off just after the command had looked. So a replica now uses a permission
to accept loss only while it hears every node that was not named, and that it has heard in the last minute, if only by way of the witness (`TestARecoveryWaitsForANodeThatWasHeardOnlyThroughTheWitness`).

Beside a dead region, `status` took the new refusal to mean that too little was left, and advised a restore. It now gives the command's reason.

## Test

`TestRecoverAcceptsNoLossWhileOneNodeIsCutOff`, `TestARecoveryWaitsForANodeThatWentSilentAfterTheCommandSawIt` and `TestStatusLeadsPastBothRefusalsWhenARegionIsDead`.

## Cost

The operator must mend that node's links, or stop and name it. The command then says what is lost without it. If any node goes silent during the recovery, the command must be run again.
