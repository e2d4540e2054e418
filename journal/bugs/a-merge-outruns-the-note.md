# A node that returned before the recovery's note finished its merge

**Mended.** A node that was given up in the middle of an earlier `recover` [drops the copies that it was to merge](a-given-up-node-finishes-its-merge.md) once it reads the new recovery's note. If it was back before the note, it wrote them into the log, and could stop shards with [a removal that was lost](a-lost-removal-returns.md). No answer was wrong.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, south-4 alone is told of a recovery, and dies with a removal that the next recovery loses. That one writes twenty tokens again before its note, and south-4 returns meanwhile. It wrote the removal, and no majority was left.

## Cause
Until the note, the log does not say which recovery stands. Such a node cannot [wait for the owner to take its copy](a-change-outruns-the-note.md): it looks just like a remaining node that [restarted before its merge](a-restart-loses-a-merge.md), which may have the only copy of a revocation.

## Fix
The node that won the election was told whom the operator named. Until the note is written, it lets none of those read the registry's log, and every change begins with such a read.

Its note does not wait for a rival copy that such a node has sent it, or each would wait for the other. If the note has waited ten seconds for any other copy, the owner lets them read after all.

## Test
`TestAMergeByANodeThatReturnsJustAfterARecoveryRemovesNoVoter`, `TestAnOwnerAndANodeThatWasNamedDoNotWaitForEachOther` and `TestAnOwnerWhoseNoteIsStuckLetsTheNamedNodesRead`, in `internal/lab/sim`. `merge.pml` (in `ccb1f64`), in which only a recovery changes the owner.

## Cost
A running node that was named for its lost data can neither change nor confirm the registry until the note. Nothing changes on the wire or on disk.
An owner of an older release holds nobody back, and at first the copy [could still come by gossip](a-copy-outruns-the-note.md).
