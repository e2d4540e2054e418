# `status` advised `recover` with no need

**Mended.** With every node up and an election on its way, it said "Run homeward recover", in about one simulated storm of 18.

## How it showed

After a power cut with one old disk, or while a wiped region was rebuilt under `stand_in_after = "never"`.

## Cause

It advised the command for any stopped shard without a vouched majority, beside any node that had lost data. It knew nothing of elections by everyone, or of an owner that was already vouching.

## Fix

With every node up it advises the command only if a replica asks for it. The replicas know those things, and the simulator's referee already judges what they ask.

## Test

`TestWithEveryNodeUpRecoveryIsAdvisedOnlyIfAReplicaAsks`. The simulator now puts its nodes' statuses through the code of `homeward status`, and judges the advice (`referee_advice.go`).

## Cost

The advice comes a moment later, once the replicas have heard each other.
