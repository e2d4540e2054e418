# A region that was given up returns with a removal that the recovery lost

**Open.** If only the given-up nodes knew that some node was removed, and the recovery made that node a voter again, their return stops them or stops shards. No answer is wrong.

## How it showed
In the simulator's ruin plot, in seeds 5374 and 8258 of about 6,900. A node is removed while the witness is cut off. One region then dies, and the other loses its disks.
`recover --accept-loss` goes on from logs and a registry that still have that node. Then the dead region returns.

- **If the registry has changed since,** the returning nodes' copy is a rival, which only a read of the log can settle. They refuse to talk to the owner, since they take it for removed, and never rejoin. Wipe them, once their data folders are copied.
- **If it has not,** every node takes their copy, and cuts the removed node off while it is a voter. The returning nodes have just set their logs aside, so no majority is left, and `status` says only to wait.

## Cause
A removal is safe because no shard has that node as a voter any more. A recovery that accepts loss can undo that, and nothing checks it again when an older copy of the registry arrives.

## Fix
None has been tried. As for [a merge that outlives its recovery](a-given-up-node-finishes-its-merge.md), the registry should record whom each recovery gave up, so that their copies count for nothing.

## Test
`TestARegionThatWasGivenUpRejoinsAnOwnerThatItHadRemoved` and `TestARegionThatWasGivenUpRemovesNoVoterAsItReturns`, which are expected to fail.

Seed 3814 fails too, by a mistake of the plot's. A removed node on an old disk is added again, and rightly sets aside a log that the recovery gave up, but the plot has not marked it as given up.

## Cost
None yet.
