# A node that was given up brought back a revoked token

**Mended.** When such a node returned with its disk, every node took its copy of the registry, and the next change wrote that into the log.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

South went on without North, and changed the registry. South and the witness's disk were then lost, North went on with `--accept-loss`, and a token was revoked. South returned.
It was never in a release: it came with [eras](recoveries-share-an-epoch.md).

## Cause

Copies are ordered by their epochs. Two recoveries that know nothing of each other draw those in no order, so the copy that was given up could pass for the newer.

## Fix

A copy lists the eras in which it was changed. A node does not take a peer's word for a copy that lacks the era of its own, but reads the log.
The node that has such a copy reads the log too, and takes what that has.

At first a peer answered the copy with a note, whose stamp was to replace it. [That left gaps](a-rival-registry-is-believed.md), and is retired.

## Test

`TestANodeThatWasGivenUpBringsBackNoToken` and `TestACopyOfTheRegistryThatNoOwnerCanPassIsDropped`.

## Cost

The copy has one more field, and only after a recovery or a restore. An older release drops it, and a copy without it is taken at its stamp, as before.
The node that returns keeps its own copy until it has read the log, and its peers renew no lease on it meanwhile.
