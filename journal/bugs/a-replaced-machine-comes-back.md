# A replaced machine that came back let both regions accept one key

**Mended.** Its peers now refuse it, and it stops.

## How it showed

An independent test of operators' mistakes. The witness dropped off the network and was replaced, but never stopped. It came back while the regions were cut apart. North reached the old witness and South the new one, and each accepted the same key with another stake.

## Cause

A node took frames from any boot of a peer, in any order. The old process had been vouched for long ago, so it counted as a voter at once.

## Fix

A node that has exchanged heartbeats with a later boot of a peer refuses the earlier ones, and saves the last 64. From protocol 13 it also tells such a process, which stops, and passes the list to each peer that starts. A replaced machine that restarts is told that its disk is old, and must be vouched for. [The options](../remembering-peers.md).

The first fix passed the list only to empty disks. An independent test then forked the ledger through a node whose disk had been put back.

A node that has neither met the replacement nor been told cannot know. And if the old machine has restarted and gets its address back, it displaces the replacement, which exits and must be started again. One of the two must give way, and to refuse the old disk for good would also refuse a node that is rightly put back to a copy. So the old machine must still be stopped.

An independent test then forked a ledger whose witness had restarted over 64 times. A peer on an old disk passed on its older list, each boot of which pushed out a later one. A full list now takes no boot that comes before one which it knows
(`TestAPeersOlderListPushesOutNoLaterBoot`). Two lists with no boot in common still cannot be ordered, and the one that is heard wins.

## Test

`TestAReplacedMachineThatComesBackIsRefused` and the others in `core/node/boots_test.go`, and `model/twice.pml`. The simulator's referee now lets a node drop the frames of a process that has ended, and still fails any run in which one that is running is refused.

## Cost

One comparison for each frame.
