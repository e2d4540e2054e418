# An add moves replicas between other nodes, once a founder has gone

**Open.** `node add` copies some replicas from one old node to another, as well as to the new one. Nothing is lost and bets go on, but disks that were filling get fuller.

## How it showed

With 3+3+1, 24 shards and north-1 replaced, adding north-5 copies 6 more replicas to the other nodes.

## Cause

`Arrange` is a function of the set of active nodes alone. It gives newcomers their share, and then deals out the slots of those that have gone, afresh each time.

## Fix

None yet. Dealing those out first would only move the fault from an add to the replacement of a founder, which is more common. To keep both small, placement must
know the order of the changes, so the registry must record it, behind a version of the protocol: nodes that disagree on placement move shards to and fro.

## Test

`TestAnAddMovesNothingElseAfterAFounderHasGone`, which is expected to fail.

## Cost

None.
