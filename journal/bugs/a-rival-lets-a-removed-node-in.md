# A rival registry let a removed node back in

**Mended.** If a member returned with [a rival copy](a-rival-registry-is-believed.md) that had missed a removal, the others took the removed node's certificate again.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, each region goes on without the other, and only North removes north-2. The witness has South's copy, and the log has no owner. North-2 runs again, and north-1 talked to it.

## Cause
There were two ways in.

- A node that could not read the log talked to the members of any rival, [in case its own copy was the one given up](a-lost-removal-returns.md).
- The witness wrote north-2 a letter of introduction, which counted because the rival's stamp was the newer.

## Fix
- A node says, as it gossips its copy, whether it has just checked that against the log. A node talks to a rival's members only on that word, and only while it is repeated.
- A letter undoes no removal if it is from a recovery that the reader's copy knows nothing of.

## Test
`TestARivalThatMissedARemovalLetsNoRemovedNodeIn`, in `internal/lab/sim`, fails without either.

## Cost
The gossiped copy has one more field, which an older release ignores and never sends. A region that was given up, and had removed the owner, rejoins only once it hears a member of this release.
A node that missed both a later recovery and the reuse of a removed name must hear of that from a member that it knows.
