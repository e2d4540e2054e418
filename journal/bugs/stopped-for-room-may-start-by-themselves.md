# `status` says that shards which wait for room may start by themselves

**Open.** They wait until somebody acts.

## How it showed

An independent test of monitoring killed North, and let the witness spend its budget. The right step was only in the list of troubles.

## Cause

`unblock` looks for full disks only if the shards could not elect an owner. These have one.

## Fix

None has been tried. It should look for a full voter that the owner needs.

## Test

`TestStatusAsksForRoomWhenOwnersWaitForIt`, which is expected to fail.

## Cost

An operator may wait while bets are refused.
