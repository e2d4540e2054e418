# A region that was given up returned with a removal that the recovery lost

**Mended.** If only the given-up nodes knew that some node was removed, and the recovery made that node a voter again, their return stopped them or stopped shards. No answer was wrong.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator's ruin plot, in seeds 5374 and 8258. A node is removed while the witness is cut off. One region then dies, and the other loses its disks.
`recover --accept-loss` goes on from logs and a registry that still have that node. Then the dead region returns.

- **If the registry had not changed since,** every node took their copy, and cut the removed node off while it was a voter. The returning nodes had just set their logs aside, so no majority was left.
- **If it had,** their copy was a rival, which only a read of the log can settle. They refused to talk to the owner, since they took it for removed, and never rejoined.

## Cause
A removal is safe because no shard has that node as a voter any more. A recovery that accepts loss can undo that, and a copy from before it could still pass for a later one.

## Fix
- The recovery [writes a note](a-given-up-node-finishes-its-merge.md), so the registry has always changed since. Until then, a node that was told treats a removal that it hears from one that was named as a rival, and asks the log.
- A node that has a rival and cannot read the log talks to the rival's members too, [if its sender has just found it in the log](a-rival-lets-a-removed-node-in.md).

## Test
Those in `given_up_test.go`, in `internal/lab/sim`, and both seeds. `merge.pml` (in `ccb1f64`) has the first rule.

Seed 3814 failed by a mistake of the plot's. A removed node on an old disk was added again, and rightly set aside a log that the recovery gave up. The plot now marks removed nodes as given up.

## Cost
One more note in the log. At first [a change could outrun it](a-change-outruns-the-note.md).
