# A later recovery brought back a removal that was lost, and cut off a voter

**Mended.** Even a plain `recover` could remove a voter with no drain. Beside two dead voters the shards then stopped, and no `recover` brought them back. No answer was wrong.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
By reading, and then in the simulator. Only North knows that south-2 was removed. A recovery [loses that](a-lost-removal-returns.md), and south-2 is a voter again.
The power fails, and North returns with the others. `status` asks for a `recover`, which counts on south-2, and every node then cuts it off.

With north-2 dead, `status` first said to mend the links, since north-1 does not talk to south-2.

## Cause
A node that was given up takes the log's copy of the registry as soon as it can read the log. North could not, so it was a remaining node with a rival copy, whose removals a recovery merges.

## Fix
A copy is set aside without the removals that an earlier recovery has already lost (`WithoutLostRemovals`). That is so if its rival has been changed since, in a later era, and has the node in service.
The outcome is then the same as if North had returned before the power cut. Its revocations are still merged, and so is the removal of a node that both copies have drained.

`status` takes no link for cut between two nodes of which one does not list the other.

## Test
`TestARegionThatWasGivenUpRemovesNoVoterInALaterRecovery`, in `internal/lab/sim`. `merge.pml` (in `ccb1f64`).

## Cost
The operator must drain and remove that node again, as after any removal that was lost.
If each copy has been through a recovery that the other has not, neither is known to be the later. The removal is then merged, drained or not, since [a recovery must keep it](../../docs/promises.md). That is [an open bug](a-merge-removes-a-voter.md).
