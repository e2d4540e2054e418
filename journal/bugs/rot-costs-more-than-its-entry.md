# In three places, one bad bit costs a restart or the entries after it

**Open.** Rot in the index of a full disk or in one of the last entries restarts its node, and rot in the newest segment of a node that crashed costs it the log from there on. Its peers give back all that it gave up.

## How it showed
| The rot is in | The node |
| --- | --- |
| The index, on a disk with no room for a second copy of that file | Waits until it hears every node, and then restarts and replays its log |
| An entry that it needs before it knows it to be committed | Restarts, and gives up that shard's entries from there on |
| The newest segment, while the node is down after a crash | Starts as `damaged`, and gives up every shard's later entries and its index |

Nothing is lost, and it mends itself. But while a region is dead and there is one witness node, the second stops its shards as any restart does.

## Cause
A rebuild of the index is written beside the old file. A peer's copy of an entry is known to be the same only once that is committed. And the newest segment has no footer yet, from which to find the frames after a bad one.

## Fix
In part. A node that is stopped in good order finalizes its newest segment, so the third row now takes a crash. [Rot in a footer](needless-restarts.md), which was a fourth place, is mended.

The rest was looked into, and nothing was built:

- The index. A rebuild needs twice the file's room, and deleting the file first gives back only half of that. The restart is what frees the later files too.
- The last entries. A replica reads them at boot to learn whether they change the members, so it cannot vote until a copy has come, and there may be none.
- The newest segment. The records of a bad frame can often be parsed, but a vote among them has no checksum of its own. One bad bit in a size can hide it inside an entry, and a node that forgot a vote must not pass for intact.

## Test
`TestRotInTheIndexOfAFullDiskCostsNoRestart`, `TestRotInAStoppedNodesLastEntryCostsOnlyItsEntry` and `TestRotInAStoppedNodesNewestSegmentCostsOnlyItsEntry`, which are expected to fail. `TestRotAfterAnOrderlyStopCostsOnlyItsEntry` passes.

## Cost
A stop takes a few more syncs.
