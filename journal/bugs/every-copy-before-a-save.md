# `status` showed every copy before an old disk had saved what it learned

**Mended.** Three former voters elected an owner and started a second ledger, with no operator, although the disks had gone bad one site at a time.

## How it showed

In the simulator, with the story of [the empty replica that turned old](an-empty-replica-turns-old-unseen.md). South-2 came back on an old copy, and its disk had stalled when it met the owner.
`status` showed every copy. South-2 then lost power, the witness's disk went back, and north-1, which had been removed, was started by mistake. It won an epoch that had already had an owner.

## Cause

An empty or retired replica stopped counting as possibly old once its node was in touch with the owner. But all that the node had learned was only in memory, and the power cut put it back where it began.

## Fix

It counts until the node's disk has a registry as new as the owner's. That registry names the present voters and the removed nodes, so it keeps the former voters from an election,
whether or not any member can prove the rollback.

## Test

`TestAReplicaMayBeOldUntilItsNodeHasSavedWhatTheOwnerToldIt`.

## Cost

After a node with an old registry has started, `status` shows every copy one sync later. Nothing that is sent or stored has changed.
