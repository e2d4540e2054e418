# The copy of a node that returns before the recovery's note is taken

**Open.** A node that `recover --accept-loss` gave up may be back before the recovery's note. If its copy of the registry is a later form of the others', and has no removal that they lack, they take it and write it into the log. It is as if the node had returned just before the command.

## How it showed
In the simulator, South adds witness-2, and dies. North goes on without South, and south-1 starts within 300 ms of the election. Every node then has witness-2 as a member.
Within the first 150 ms or so, its return also ends the recovery, and the shards have no owner.

## Cause
The copy comes by gossip, and until the note the others doubt only [a removal](a-lost-removal-returns.md). This was first put down to [the node's merge](a-merge-outruns-the-note.md). With that held back, the test fails as before, and the log shows that north-1 wrote the add.

## Fix
None yet. Wipe a node that was given up before it returns.

To doubt every newer copy from a node that was named would be one line. It was not tried, since the others would then ignore a revocation too, even if the recovery never took effect.

The owner holds back a merge only if it was told of the recovery. So a node that was given up could still merge if it became the log's owner before the note. That has not been seen.

## Test
`TestANodeThatReturnsBeforeTheRecoverysNoteMergesNothing`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
