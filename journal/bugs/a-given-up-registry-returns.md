# A node that was given up brought back a revoked token

**Mended.** When such a node returned with its disk, every node took its copy of the registry, and the next change wrote that into the log.

## How it showed

South went on without North, and changed the registry. South and the witness's disk were then lost, North went on with `--accept-loss`, and a token was revoked. South returned.
It was never in a release: it came with [eras](recoveries-share-an-epoch.md).

## Cause

Copies are ordered by their epochs. Two recoveries that know nothing of each other draw those in no order, so the copy that was given up could pass for the newer.

## Fix

A copy lists the eras in which it was changed. A node does not take a peer's word for a copy that lacks the era of its own, but reads the log.
If the log has not reached that copy, the node records a note, whose stamp replaces it. A recovery still takes such a copy from a node that it does not give up.

That note passes the copy only if the owner has heard of its epoch. A node with no replica of the registry's shard so kept its copy for ever, missed every revocation,
and wrote the revoked token into the log with its own next change. Now a node whose copy has a later epoch than the owner, and lacks the era of the log's last change, takes the log's instead.

## Test

`TestANodeThatWasGivenUpBringsBackNoToken` and `TestACopyOfTheRegistryThatNoOwnerCanPassIsDropped`.

## Cost

The copy has one more field, and only after a recovery or a restore. An older release drops it, and a copy without it is taken at its stamp, as before.
The node that returns keeps its own copy until it has read the log, or the note reaches it. A change that is made through it after the owner has passed its epoch, and before the note, restores that copy: see [a-rival-registry-is-believed](a-rival-registry-is-believed.md).
