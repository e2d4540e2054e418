# A copy of the registry that was being given up took a removal out of one that was kept

**Mended.** A recovery could fail to merge the removal of a node, although a remaining node knew of it. It has been seen only in a test of one node.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
By reading. A node has a removal, and has heard of a rival copy from a later era that lacks it. Every node with that copy dies, and `recover` gives them up.

## Cause
A copy is set aside [without the removals that a recovery has lost](a-later-recovery-removes-a-voter.md), since the rival's voters may be needed. The node did so even if the rival was itself given up.
`merge.pml` (in `ccb1f64`) never did.

## Fix
It does so only if the rival's node is not named, or some node that runs has a copy of that era (`rivalRemains`).

## Test
`TestACopyThatIsGivenUpTakesNoRemovalOutOfOneThatIsKept`.

## Cost
None is known.
