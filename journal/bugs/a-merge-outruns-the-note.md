# A node that returns before the recovery's note finishes its merge

**Open.** A node that was given up in the middle of an earlier `recover` [drops the copies that it was to merge](a-given-up-node-finishes-its-merge.md) once it reads the new recovery's note. If it is back before the note is written, it merges them.

## How it showed
In the simulator, South adds witness-2, and dies just after a second `recover`. North goes on without South, and south-1 starts within 200 ms of the election. Every node then has witness-2 as a member.
The copy's removals, revocations and protocol would be written in the same way.

## Cause
Until the note, the log does not say which recovery stands. The note follows the election by a few round trips, and by one more for each change that must be written again.

## Fix
None yet. Wipe a node that was given up before it returns.

A node that was told of no recovery [waits for the owner](a-change-outruns-the-note.md). This one cannot: it looks just like a remaining node that [restarted before its merge](a-restart-loses-a-merge.md), which may have the only copy of a revocation.
The election itself would have to record whom it gave up.

## Test
`TestANodeThatReturnsBeforeTheRecoverysNoteMergesNothing`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
