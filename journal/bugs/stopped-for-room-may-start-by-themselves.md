# `status` says that shards which wait for room may start by themselves

**Mended.** They wait until somebody acts.

## How it showed

An independent test of monitoring killed North, and let the witness spend its budget. The right step was only in the list of troubles.

## Cause

`unblock` looks for full disks only if the shards could not elect an owner. These have one.

## Fix

It also looks for full voters without which a shard has no majority, as it did for hung disks. The remedy is `make_room`.

## Test

`TestStatusAsksForRoomWhenOwnersWaitForIt`.

## Cost

None.
