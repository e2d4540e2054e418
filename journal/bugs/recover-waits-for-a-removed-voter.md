# `recover --accept-loss` waited for a voter that had been removed

**Mended.** Every node agreed to the recovery, the shards stayed stopped, and the node that they waited for could not be named.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

South-2 was down while north-1 was replaced and removed. North and south-1's disk were then lost, so the log that was left still had north-1 as a voter.

## Cause

A recovery needs each voter to vote or be given up, and the command, the gateway and the node all refuse a name that is not a member's.

## Fix

A permission to accept loss also gives up the silent voters that are not members: those that were removed, and those whose add was lost.
The command already counted them as lost in its warning, and
[members.pml](../../model/members.pml) already gives up every node that does not answer.

## Test

`TestARecoveryDoesNotWaitForARemovedVoter`, `TestARecoveryDoesNotWaitForAVoterThatTheRegistryHasLost`.

## Cost

None.
