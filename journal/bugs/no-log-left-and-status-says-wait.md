# With no log left, `status` said to wait

**Mended.** A shard stayed stopped for good, and `status` said that the nodes would elect owners by themselves.

## How it showed

In the simulator, with every voter on an empty disk. A witness that has given up its log in a recovery, which is then cut short, leaves the same.

It also said to wait, for 30 s, when a voter's restart had cut a reseating short. The candidate took the promises that it was given for a sign of an unknown owner.

## Cause

Such replicas [ask for no recovery](returning-founders-ask-for-recovery.md), and say to restore a backup. `status` looked only for one that asks for a recovery.

## Fix

If no full replica of a stopped shard has any log, it says to start a node that has its disk, or else to restore a backup. So does `recover`, where it refuses because neither region would remain.
It offers no recovery, since founders that return empty beside a running cluster look the same.
A replica no longer takes itself for that unknown owner.

## Test

`TestStatusSaysToRestoreABackupWhenNoLogIsLeft` and `TestStatusAsksForTheCommandAgainAfterARestartInAReseating`.

## Cost

None.
